//! Chain generator, scripted peers and scenario runner for chainsync.
