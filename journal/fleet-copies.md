# Copies into a site: probes, fallbacks and the last blocks

## Problem

On 300 machines with lossy links and 50 outside peers, each block entered a site 3.8 times. A log of each node's bytes by its state and by the
sender's role showed why, in the simulator and on 36 processes with shaped links.
