//! Invalid payments, reorgs and restarts.

use chainsync::{Executor, ExecutorError};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::fixture::{
    Branch, SMALL_MEMORY_BYTES, create_block, create_reference, draw_body, execute_blocks,
    execute_body, get_digest, sign_payment, start_ledger,
};

#[test]
fn invalid_payment_at_any_index_rejects_its_block_and_changes_nothing() {
    let (directory, mut rng) = (TempDir::new().unwrap(), SmallRng::seed_from_u64(1));
    let (mut ledger, _) = start_ledger(directory.path(), 64 << 20);
    let mut reference = create_reference();
    // The large blocks have several parts.
    let cases = (0..70).map(|index| (70, index)).chain([0, 199, 200, 799].map(|it| (800, it)));
    for (height, (count, index)) in (1..).zip(cases) {
        let body = draw_body(&reference, &mut rng, count, Some(index));
        assert_eq!(reference.execute_block(&body), Err(index));
        let error = execute_body(&mut ledger, height, &body).unwrap_err().to_string();
        assert!(error.contains(&format!("{height} is invalid: payment {index} has")), "{error}");
        assert_eq!(get_digest(&mut ledger), reference.compute_digest());
        let valid_body = &body[..256 * index];
        reference.execute_block(valid_body).unwrap();
        assert_eq!(execute_body(&mut ledger, height, valid_body), Ok(reference.compute_digest()));
    }
}

#[test]
fn first_invalid_signature_is_reported_whichever_part_checks_it() {
    let (directory, mut rng) = (TempDir::new().unwrap(), SmallRng::seed_from_u64(8));
    let (mut ledger, _) = start_ledger(directory.path(), 64 << 20);
    let mut body = draw_body(&create_reference(), &mut rng, 300, None);
    for index in (0..300).rev().step_by(7) {
        // A bit of the memo.
        body[256 * index + 100] ^= 1;
        let error = execute_body(&mut ledger, 1, &body).unwrap_err().to_string();
        assert!(error.contains(&format!("payment {index} has an invalid signature")), "{error}");
    }
}

#[test]
fn batch_is_applied_up_to_its_first_invalid_block() {
    let (directory, mut rng) = (TempDir::new().unwrap(), SmallRng::seed_from_u64(5));
    let (mut ledger, _) = start_ledger(directory.path(), 1 << 20);
    let (mut expected, mut height) = (create_reference(), 0);
    for valid_count in (0..5).cycle().take(60) {
        let mut bodies = Vec::new();
        for index in 0..5 {
            let invalid_index = (index >= valid_count).then(|| rng.random_range(0..8));
            bodies.push(draw_body(&expected, &mut rng, 8, invalid_index));
            assert_eq!(expected.execute_block(&bodies[index]).err(), invalid_index);
        }
        let blocks = (height + 1..).zip(&bodies).map(|(height, body)| create_block(height, body));
        let error = execute_blocks(&mut ledger, &blocks.collect::<Vec<_>>()).unwrap_err();
        height += valid_count as u64;
        assert!(
            matches!(error, ExecutorError::InvalidBlock { block, .. } if block.height == height + 1)
        );
        assert_eq!(get_digest(&mut ledger), expected.compute_digest());
    }
}

#[test]
fn restart_resumes_from_a_saved_block_at_or_above_the_durable_height() {
    let (directory, mut rng) = (TempDir::new().unwrap(), SmallRng::seed_from_u64(2));
    let branch = Branch::draw(&mut rng, 150, 11);
    let (mut durable_height, mut replay_count, mut end_height) = (0, 0, 0);
    while durable_height < 150 {
        let (mut ledger, position) = start_ledger(directory.path(), SMALL_MEMORY_BYTES);
        let start_height = position.map_or(0, |block| block.height);
        assert!(start_height >= durable_height);
        assert_eq!(get_digest(&mut ledger), branch.get_state(start_height).compute_digest());
        replay_count += end_height - start_height;
        end_height = (start_height + rng.random_range(1..20)).min(150);
        for height in start_height + 1..=end_height {
            let digest = execute_body(&mut ledger, height, branch.get_block(height).body);
            assert_eq!(digest, Ok(branch.get_state(height).compute_digest()));
        }
        if rng.random_bool(0.2) {
            ledger.stop().unwrap();
        }
        durable_height = ledger.execute(&[]).unwrap().durable_height;
    }
    assert!(replay_count > 0);
}

#[test]
fn unconfirmed_blocks_are_reverted_or_finalized_and_never_saved() {
    for (seed, memory_bytes) in [(6, SMALL_MEMORY_BYTES), (7, 4 * SMALL_MEMORY_BYTES)] {
        let (directory, mut rng) = (TempDir::new().unwrap(), SmallRng::seed_from_u64(seed));
        let (mut ledger, _) = start_ledger(directory.path(), memory_bytes);
        let (mut branch, mut final_height) = (Branch::draw(&mut rng, 0, 0), 0);
        while final_height < 250 {
            let tip_height = branch.get_tip_height();
            let height = rng.random_range(final_height..=tip_height);
            match rng.random_range(0..30) {
                0 => {
                    let durable_height = ledger.execute(&[]).unwrap().durable_height;
                    let height = ledger.start().unwrap().map_or(0, |block| block.height);
                    assert!((durable_height..=final_height).contains(&height));
                    branch.0.truncate(height as usize + 1);
                    final_height = height;
                }
                1..4 => {
                    ledger.revert(branch.get_block(height).id()).unwrap();
                    branch.0.truncate(height as usize + 1);
                }
                4..12 => {
                    ledger.finalize(branch.get_block(height).id()).unwrap();
                    final_height = height;
                }
                choice => {
                    branch.append_block(&mut rng, 12);
                    let invalid_body =
                        draw_body(branch.get_state(tip_height + 1), &mut rng, 5, Some(4));
                    let blocks = [
                        branch.get_block(tip_height + 1),
                        create_block(tip_height + 2, &invalid_body),
                    ];
                    let blocks = &blocks[..if choice < 16 { 2 } else { 1 }];
                    let stage = ledger.get_parallel_stage().unwrap();
                    match stage.prepare_inline(blocks, 1).execute(&mut ledger, false) {
                        // The ledger may take nothing until blocks are finalized or saved.
                        Ok(it) => branch.0.truncate(it.executed_height as usize + 1),
                        Err(error) => assert!(error.to_string().contains("payment 4"), "{error}"),
                    }
                }
            }
            let expected = branch.get_state(branch.get_tip_height()).compute_digest();
            assert_eq!(get_digest(&mut ledger), expected, "seed {seed}");
        }
    }
}

#[test]
fn blocks_that_were_prepared_before_saves_and_restarts_give_the_same_digest() {
    let (directory, mut rng) = (TempDir::new().unwrap(), SmallRng::seed_from_u64(8));
    let (mut ledger, _) = start_ledger(directory.path(), SMALL_MEMORY_BYTES);
    let (branch, stage) = (Branch::draw(&mut rng, 400, 30), ledger.get_parallel_stage().unwrap());
    let blocks: Vec<_> = (1..=400).map(|height| [branch.get_block(height)]).collect();
    let mut prepared_blocks = Vec::new();
    for index in 0..blocks.len() {
        let end = (index + rng.random_range(1..60)).clamp(prepared_blocks.len(), blocks.len());
        let new_blocks = &blocks[prepared_blocks.len()..end];
        prepared_blocks.extend(new_blocks.iter().map(|block| stage.prepare_inline(block, 1)));
        if rng.random_bool(0.02) {
            ledger.stop().unwrap();
            ledger.start().unwrap();
        }
        let height = index as u64 + 1;
        while prepared_blocks[index].execute(&mut ledger, true).unwrap().executed_height < height {}
        assert_eq!(get_digest(&mut ledger), branch.get_state(height).compute_digest());
    }
}

#[test]
fn disk_use_stays_within_its_bound_however_often_the_ledger_restarts() {
    let (directory, mut reference) = (TempDir::new().unwrap(), create_reference());
    let max_bytes = chainsync::Ledger::compute_max_disk_bytes(41, SMALL_MEMORY_BYTES as u64);
    // More saves than the 255 runs that the storage library can record in one level.
    for height in 1..=300 {
        let pay = |index| sign_payment(0, [index as u8; 32], 1, (height - 1) * 40 + index);
        let body: Vec<u8> = (0..40).flat_map(pay).collect();
        reference.execute_block(&body).unwrap();
        let (mut ledger, _) = start_ledger(directory.path(), 1 << 20);
        assert_eq!(execute_body(&mut ledger, height, &body), Ok(reference.compute_digest()));
        ledger.stop().unwrap();
        let entries = walkdir::WalkDir::new(directory.path()).into_iter().flatten();
        let bytes: u64 = entries.flat_map(|it| it.metadata()).map(|it| it.len()).sum();
        assert!(bytes <= max_bytes, "{bytes} bytes at height {height}, expected {max_bytes}");
    }
}

#[test]
fn signature_by_a_key_of_small_order_has_one_verdict_alone_and_in_a_batch() {
    // The key and the commitment are the point of order 4 with y = 0, and the scalar is 0.
    let payment = [0; 256];
    let others = draw_body(&create_reference(), &mut SmallRng::seed_from_u64(4), 40, None);
    for count in 0..40 {
        let (directory, mut reference) = (TempDir::new().unwrap(), create_reference());
        let body = [&others[..256 * count], &payment].concat();
        reference.execute_block(&body).unwrap();
        let digest = execute_body(&mut start_ledger(directory.path(), 1 << 20).0, 1, &body);
        assert_eq!(digest, Ok(reference.compute_digest()));
    }
}
