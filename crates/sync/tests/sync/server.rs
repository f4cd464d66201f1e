//! The rate limit, fairness and input checks of the server.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_ledger::{Section, read_manifests};
use vidalia_sync::*;
use vidalia_types::*;

use crate::{network::*, source::*};

fn build_terms_request(chunk_index: u64) -> Message {
    let start = chunk_index % 64 * 2_048;
    Message::Request(Item::Terms {
        start,
        end: start + 2_048,
    })
}

#[test]
fn share_rate_limit_equally_with_flooding_client() {
    const BYTES_PER_SECOND: u64 = 2_000_000;
    let source = Source::create_at_genesis();
    let mut server = create_server(&source, BYTES_PER_SECOND);
    let mut served_bytes = BTreeMap::<_, u64>::new();
    let clients = (1..=8).map(OperatorId);
    for monotonic_ms in (0..10_000).step_by(25) {
        let now = Now {
            monotonic_ms,
            unix_ms: 0,
        };
        for client in clients.clone() {
            let request_count = if client == OperatorId(1) { 1_000 } else { 1 };
            (0..request_count)
                .for_each(|index| server.handle_message(client, build_terms_request(index)));
        }
        for (to, reply) in run_server(&mut server, now) {
            let Recipient::Operator(to) = to else {
                panic!("a reply has one recipient")
            };
            *served_bytes.entry(to).or_default() += reply.get_item_bytes() as u64;
        }
    }
    let share_bytes = 10 * BYTES_PER_SECOND / 8;
    for client in clients {
        assert!(
            (share_bytes * 85 / 100..share_bytes * 105 / 100).contains(&served_bytes[&client]),
            "{served_bytes:?}"
        );
    }
}

#[test]
fn serve_light_client_before_simultaneous_bursts_of_heavy_ones() {
    let mut queue = ServingQueue::new(u64::MAX);
    let mut serve_clients = |clients: &[u16], byte_count| {
        clients
            .iter()
            .for_each(|id| queue.push_request(OperatorId(*id), ()));
        Vec::from_iter(std::iter::from_fn(|| {
            let (client, ()) = queue.try_start_request(0, |_, _| true)?;
            queue.finish_request(client, byte_count);
            Some(client.0)
        }))
    };
    serve_clients(&[1, 2, 3], 1_000_000);
    // Further requests of one client advance the virtual time past the charges of the others.
    serve_clients(&[3], 1_000_000);
    assert_eq!(serve_clients(&[1, 2, 9], 1_000), [9, 1, 2]);
}

#[test]
fn report_corrupt_data_as_absent() {
    let source = Source::create_at_genesis();
    let mut server = create_server(&source, u64::MAX);
    source.disk.files.flip_bit("terms-000000.sealed", 200);
    server.handle_message(CLIENT, build_terms_request(0));
    let replies = run_server(&mut server, Now::default());
    assert!(matches!(
        replies[..],
        [(_, Message::Response { bytes: None, .. })]
    ));
    assert_eq!(
        source
            .ledger
            .get_reader()
            .get_terms_reader()
            .take_corrupt_segment(),
        Some(0)
    );
}

#[test]
fn serve_any_terms_range_without_a_ledger_correctly_or_not_at_all() {
    let source = Source::create_with_snapshot();
    let mut servers = [(); 2].map(|()| create_server(&source, u64::MAX).sync);
    servers[1].clear_reader();
    let terms_count = source.ledger.get_reader().get_terms_reader().get_count();
    let segment_end = vidalia_storage::SEGMENT_TERMS;
    let mut served_count = 0;
    for boundary in [0, segment_end, terms_count, u32::MAX.into(), u64::MAX] {
        for (before, after) in [(0, 0), (0, 1), (1, 0), (1, 1), (3, 0), (3, 3)] {
            let (start, end) = (boundary.wrapping_sub(before), boundary.wrapping_add(after));
            let [expected, actual] = servers.each_mut().map(|server| {
                let request = Message::Request(Item::Terms { start, end });
                server.build_job(0, CLIENT, request).run().0.unwrap()
            });
            if actual.get_item_bytes() > 0 {
                assert_eq!(actual, expected, "terms {start}..{end}");
                served_count += 1;
            }
        }
    }
    assert!(served_count >= 4, "{served_count} ranges were served");
}

#[test]
fn claim_to_retain_neither_future_blocks_nor_those_that_will_be_pruned() {
    let source = Source::create_with_snapshot();
    let log = source.log.get_reader();
    let end = log.get_executed_height().get_next();
    let mut server = vidalia_sync::SyncServer::new(source.disk.context.clone());
    server.set_log(log);
    for (is_pruning, end, is_claimed) in [
        (false, end, true),
        (false, end.get_next(), false),
        (true, end, false),
    ] {
        server.is_pruning = is_pruning;
        let item = Item::RetainedHeights(end);
        let bytes = is_claimed.then(|| encode(&vec![Height(1)]));
        let (reply, _) = server.build_job(0, CLIENT, Message::Request(item)).run();
        assert_eq!(reply, Some(Message::Response { item, bytes }));
    }
}

#[test]
fn end_only_the_next_page_at_the_limit_of_its_client() {
    let source = Source::create_with_snapshot();
    let mut server = create_server(&source, u64::MAX).sync;
    server.build_job(0, CLIENT, Message::LimitNextPage(1)).run();
    let (start, end) = (Height(1), Height(4));
    let block_counts = [OperatorId(77), CLIENT, CLIENT].map(|client| {
        match server
            .build_job(0, client, Message::Request(Item::History { start, end }))
            .run()
            .0
        {
            Some(Message::Response {
                bytes: Some(bytes), ..
            }) => bytes[0],
            reply => panic!("{reply:?}"),
        }
    });
    assert_eq!(block_counts, [3, 1, 3]);
}

#[test]
fn claim_to_retain_no_blocks_of_an_unavailable_archive() {
    let (source, archive) = (Source::create_with_snapshot(), Default::default());
    let end = source.log.get_reader().get_executed_height().get_next();
    let mut server = create_server(&source, u64::MAX).sync;
    server.set_log(source.disk.copy_files().open_archived_log(&archive, end));
    // The second request fills the cache of chunks.
    for is_unavailable in [true, false, true] {
        archive.lock_state().is_unavailable = is_unavailable;
        let request = Message::Request(Item::RetainedHeights(end));
        let (reply, _) = server.build_job(0, CLIENT, request).run();
        assert_eq!(reply.unwrap().get_item_bytes() == 0, is_unavailable);
    }
}

#[test]
fn confirm_only_block_signatures_that_are_valid_and_durable() {
    use vidalia_crypto::{Bls, SignatureScheme};
    use vidalia_storage::{SignatureSlot, read_block_signature, write_signatures};
    let source = Source::create_with_snapshot();
    let digest = source
        .log
        .get_reader()
        .read_execution(Height(3))
        .unwrap()
        .unwrap()
        .digest;
    let secret = vidalia_governance::testing::derive_group_secret();
    let signature = Bls.sign(&secret, ACKNOWLEDGMENT_DST, &digest.build_message());
    let (mut replaced, mut unknown) = (digest, digest);
    (replaced.record.timestamp_ms, unknown.record.height) = (0, Height(1_000));
    let mut server = create_server(&source, u64::MAX).sync;
    server.set_group_key(std::sync::Arc::new(Bls), &get_group_key());
    for (signed, is_pruning, is_confirmed, expected) in [
        (
            (digest, source.checkpoint.unwrap().signature),
            false,
            false,
            None,
        ),
        ((unknown, signature), false, false, None),
        ((replaced, signature), false, true, None),
        ((digest, signature), true, false, None),
        ((digest, signature), false, true, Some(signature)),
    ] {
        let (files, end) = (Disk::create_empty().files, Height(2_000));
        write_signatures(&files, &[signed]).unwrap();
        let slots = SignatureSlot::read_highest(&files, Height(1)..end, 1).unwrap();
        assert_eq!(slots.len(), 1);
        server.is_pruning = is_pruning;
        let (reply, _) = server
            .build_job(0, CLIENT, Message::StoreSignatures { end, slots })
            .run();
        assert_eq!(reply.unwrap().get_item_bytes() > 0, is_confirmed);
        let files = source.disk.files.copy_files();
        files.lose_power(0);
        assert_eq!(read_block_signature(&files, &digest), expected);
    }
}

#[test]
fn survive_mutated_messages() {
    let source = Source::create_with_snapshot();
    let manifest = read_manifests(&source.disk.context).unwrap().remove(0);
    let (start, end) = (Height(1), Height(4));
    let items = [
        Item::Manifest(manifest.summary.compute_root()),
        Item::Terms { start: 5, end: 50 },
        Item::Chunk(manifest.list_chunks()[0]),
        Item::History { start, end },
        Item::ExecutionHashes { start, end },
        Item::HistoryStart(end),
        Item::Checkpoints {
            start: Period(0),
            end: Period(u64::MAX),
        },
    ];
    let mut messages = Vec::from_iter(items.map(Message::Request));
    messages.push(Message::ListOffers);
    let (mut server, mut network) = (
        create_server(&source, u64::MAX),
        Network::new(&source, &[], 0),
    );
    (messages.iter()).for_each(|request| server.handle_message(CLIENT, request.clone()));
    messages.extend(
        run_server(&mut server, network.now)
            .into_iter()
            .map(|(_, reply)| reply),
    );

    let disk = Disk::create_empty();
    let mut client = network.start_client(&disk, Some(get_group_key()), 0);
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for index in 0..10_000 {
        let mut bytes = encode(&messages[rng.random_range(0..messages.len())]);
        for _ in 0..rng.random_range(1..4) {
            let offset = rng.random_range(0..bytes.len());
            bytes[offset] = [0, 255, rng.random()][index % 3];
        }
        if let Ok(message) = decode::<Message>(&bytes) {
            server.handle_message(CLIENT, message.clone());
            run_server(&mut server, network.now);
            client.handle_message(network.now, OperatorId(rng.random_range(1..=3)), message);
        }
        if index % 50 == 0 {
            network.run_tick(&mut client).unwrap();
        }
    }
    network.run_until_finished(&mut client);
    source.check_rebuilt_disk(&disk);
    assert_eq!(
        source
            .ledger
            .get_reader()
            .get_terms_reader()
            .take_corrupt_segment(),
        None
    );
}

#[test]
fn charge_execution_records_that_are_only_hashed() {
    let source = Source::create_with_snapshot();
    let request = Message::Request(Item::ExecutionHashes {
        start: Height(1),
        end: Height(2),
    });
    let (reply, read_bytes) = create_server(&source, u64::MAX)
        .sync
        .build_job(0, CLIENT, request)
        .run();
    let record = source
        .log
        .get_reader()
        .read_execution(Height(1))
        .unwrap()
        .unwrap();
    assert_eq!(reply.unwrap().get_item_bytes(), 4 + 32);
    assert!(read_bytes > encode(&record).len());
}

#[test]
fn close_removed_snapshot_while_only_history_is_requested() {
    let history = Item::History {
        start: Height(1),
        end: Height(2),
    };
    for (item, is_open) in [(Item::Terms { start: 0, end: 1 }, true), (history, false)] {
        let mut source = Source::create_with_snapshot();
        let mut server = create_server(&source, u64::MAX).sync;
        let mut has_item = |now_ms, item| {
            server.close_idle_snapshots(now_ms);
            let job = server.build_job(now_ms, CLIENT, Message::Request(item));
            job.run().1 > 0
        };
        let ids = read_manifests(&source.disk.context).unwrap()[0].list_chunks();
        let id = ids.into_iter().find(|id| id.section == Section::Receipts);
        let chunk = Item::Chunk(id.unwrap());
        assert!(has_item(0, chunk));
        for _ in 0..3 {
            source.change_every_chunk();
            source.write_snapshot();
        }
        for now_ms in (0..30_000).step_by(1_000) {
            assert!(has_item(now_ms, item));
        }
        assert_eq!(has_item(30_000, chunk), is_open, "{item:?}");
    }
}

#[test]
fn serve_one_removed_snapshot_while_it_is_read_and_space_is_free() {
    for is_disk_full in [false, true] {
        let mut source = Source::create_with_snapshot();
        let mut server = create_server(&source, u64::MAX).sync;
        let mut has_chunk = |now_ms, id| {
            server.build_job(now_ms, CLIENT, Message::ListOffers).run();
            let job = server.build_job(now_ms, CLIENT, Message::Request(Item::Chunk(id)));
            job.run().1 > 0
        };
        let ids = [(); 4].map(|()| {
            source.change_every_chunk();
            source.write_snapshot();
            let ids = read_manifests(&source.disk.context).unwrap()[0].list_chunks();
            let id = ids
                .into_iter()
                .find(|id| id.section == Section::Receipts)
                .unwrap();
            assert!(has_chunk(0, id));
            id
        });
        assert_eq!(
            ids.map(|id| has_chunk(50_000, id)),
            [true, false, true, true]
        );
        assert!(has_chunk(100_000, ids[0]));
        let files = &source.disk.files;
        files.set_capacity(is_disk_full.then(|| files.get_used_bytes()));
        assert!(!has_chunk(
            if is_disk_full { 100_000 } else { 160_000 },
            ids[0]
        ));
    }
}
