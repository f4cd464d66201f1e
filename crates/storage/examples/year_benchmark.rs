//! Measures how opening and searching the log depend on the length of its history.
//!
//! Usage: `year_benchmark DIRECTORY DAY_COUNT (archived | local) [fill]`
//!
//! It writes that many days at 30,000 transfers a second: the manifest files of an archive, or shards
//! of segments that have checkpoints and an index but no blocks.
//! With `fill`, it measures nothing and gives the segments
//! past periods but no heights, so that DIRECTORY can be that of a stopped test operator.

#[path = "../tests/common/mod.rs"]
mod common;

use std::{
    ops::Range,
    sync::Arc,
    time::{Instant, SystemTime},
};

use common::{REGISTRY_ID, append_rounds, build_checkpoint};
use vidalia_storage::{
    BlockLog, DiskFileSystem, FileFormat, FileSystem, MANIFEST_PREFIX, append_checksum,
};
use vidalia_types::{Height, Period, encode};

const SEGMENTS_PER_DAY: u64 = 5_400;
const SEGMENT_BLOCKS: u64 = 160;
const SEGMENT_PERIODS: u64 = 8;
const MANIFEST_ENTRIES: usize = 4_096;
const CALL_COUNT: u64 = 200;

/// The number, the heights and the periods of a segment.
type Segment = (u64, Range<u64>, Range<u64>);

/// Writes a manifest file as `docs/protocol/storage.md` specifies it.
fn write_manifest(directory: &dyn FileSystem, name: &str, file_length: u32, segments: &[Segment]) {
    let (first, last) = (&segments[0], &segments[segments.len() - 1]);
    let join_ranges = |start, end| Vec::from_iter((start < end).then_some(start..end));
    let heights = join_ranges(first.1.start, last.1.end);
    let coverage = (
        &heights,
        &heights,
        join_ranges(0, 0),
        join_ranges(first.2.start, last.2.end),
        Some(last.0),
    );
    let entries = segments.iter().map(|(number, heights, periods)| {
        (
            number,
            heights,
            heights,
            periods,
            file_length,
            [0u8; 32],
            vec![periods],
        )
    });
    let mut parts = [encode(&coverage), encode(&Vec::from_iter(entries))];
    parts.iter_mut().for_each(|part| append_checksum(part, 0));
    let header = FileFormat {
        magic: *b"VDLMANIF",
        version: 1,
    }
    .encode_header();
    let offset = (header.len() + 4 + parts[0].len()) as u32;
    let file = directory.create_file(name).unwrap();
    file.append_parts(&[&header, &offset.to_le_bytes(), &parts[0], &parts[1]])
        .unwrap();
}

fn write_catalog(
    directory: &dyn FileSystem,
    segment_count: u64,
    is_archived: bool,
    has_heights: bool,
) {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let first_period =
        Period::from_timestamp(now_ms - 3_600_000).0 - segment_count * SEGMENT_PERIODS;
    let build_segment = |index| {
        let get_range = |first, length| first + index * length..first + (index + 1) * length;
        let (number, heights) = if has_heights {
            (index + 1, get_range(1, SEGMENT_BLOCKS))
        } else {
            (0, 0..0)
        };
        (number, heights, get_range(first_period, SEGMENT_PERIODS))
    };
    for (index, first) in (0..segment_count).step_by(MANIFEST_ENTRIES).enumerate() {
        let segments = Vec::from_iter(
            (first..segment_count)
                .take(MANIFEST_ENTRIES)
                .map(build_segment),
        );
        if is_archived {
            write_manifest(
                directory,
                &format!("{MANIFEST_PREFIX}{index:06}"),
                64 << 20,
                &segments,
            );
            continue;
        }
        let mut path = directory.get_location();
        if segments.len() == MANIFEST_ENTRIES {
            write_manifest(
                directory,
                &format!("log-shard-{index:06}.manifest"),
                0,
                &segments,
            );
            path += &format!("/log-shard-{index:06}");
        }
        let shard = DiskFileSystem::open(path).unwrap();
        segments
            .iter()
            .for_each(|segment| write_segment(&shard, segment));
    }
}

fn write_segment(directory: &dyn FileSystem, (number, heights, periods): &Segment) {
    const CHECKPOINT_TAG: u8 = 6;
    const INDEX_TAG: u8 = 8;
    let format = FileFormat {
        magic: *b"VDLBKLOG",
        version: 3,
    };
    let mut bytes = [format.encode_header(), encode(&0u64)].concat();
    let mut push_frame = |body: Vec<u8>| {
        let offset = bytes.len() as u32;
        let checksum = crc32fast::hash(&[&offset.to_le_bytes()[..], &body].concat());
        bytes.extend(encode(&(body.len() as u32, checksum)));
        bytes.extend(body);
        (offset, bytes.len() as u32 - offset)
    };
    let checkpoints = Vec::from_iter(periods.clone().map(|period| {
        (
            period,
            push_frame(encode(&(CHECKPOINT_TAG, build_checkpoint(period)))),
        )
    }));
    let bounds = Vec::from_iter(
        heights
            .clone()
            .step_by(SEGMENT_BLOCKS as usize - 1)
            .map(|height| (height, 0u64)),
    );
    let (index_offset, _) = push_frame(encode(&(INDEX_TAG, &bounds, &bounds, checkpoints)));
    let [heights, periods] =
        [heights, periods].map(|range| format!("{}_{}", range.start, range.end));
    let file = directory
        .create_file(&format!(
            "log-{number:08}-{heights}-{heights}-{periods}.sealed"
        ))
        .unwrap();
    file.append_parts(&[&bytes, &index_offset.to_le_bytes()])
        .unwrap();
}

fn time_calls(name: &str, run_call: impl Fn(u64)) {
    let started_at = Instant::now();
    (0..CALL_COUNT).for_each(run_call);
    println!("{name}: {:.1?}", started_at.elapsed() / CALL_COUNT as u32);
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [path, day_count, location, fill @ ..] = &arguments[..] else {
        panic!("usage: year_benchmark DIRECTORY DAY_COUNT (archived | local) [fill]");
    };
    let directory = Arc::new(DiskFileSystem::open(path).unwrap());
    let segment_count = day_count.parse::<u64>().unwrap() * SEGMENTS_PER_DAY;
    write_catalog(
        &*directory,
        segment_count,
        location == "archived",
        fill.is_empty(),
    );
    if !fill.is_empty() {
        return;
    }
    let open_log = || {
        BlockLog::open(directory.clone(), directory.clone(), REGISTRY_ID)
            .unwrap()
            .0
    };
    let old_count = segment_count * SEGMENT_BLOCKS;
    append_rounds(&mut open_log(), old_count + 1..old_count + 10);

    let started_at = Instant::now();
    let reader = open_log().get_reader();
    println!("open: {:.1?}", started_at.elapsed());
    time_calls("list the gaps", |_| assert_eq!(reader.list_gaps(), []));
    time_calls("read a recent block", |_| {
        _ = reader.read_block(Height(old_count + 1)).unwrap().unwrap()
    });
    // No old segment has blocks, so the read fails once it has found the segment.
    time_calls("find an old segment", |index| {
        _ = reader
            .read_block(Height(1 + index * old_count / CALL_COUNT))
            .unwrap_err()
    });
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let is_memory = |line: &&str| line.starts_with("VmRSS") || line.starts_with("VmHWM");
    status
        .lines()
        .filter(is_memory)
        .for_each(|line| println!("{line}"));
}
