"""Replays part of a CloudPhysics block trace through libnbd and onto a reference image.

Usage: replay_trace.py TRACE_FILE FIRST_ROW ROW_COUNT NBD_URL REFERENCE_FILE

Each write has a payload seeded with its row index. Each read is compared with the reference.
"""

import csv
import itertools
import os
import random
import sys

import nbd

SECTOR_BYTES = 512
SCSI_WRITE = "2a"


def replay_rows(rows, disk, reference_descriptor):
    write_count = written_bytes = read_count = 0
    for row_index, row in rows:
        offset, length = int(row["lbn"]) * SECTOR_BYTES, int(row["size"])
        if row["op"] == SCSI_WRITE:
            payload = random.Random(row_index).randbytes(length)
            disk.pwrite(payload, offset)
            os.pwrite(reference_descriptor, payload, offset)
            write_count += 1
            written_bytes += length
        elif disk.pread(length, offset) == os.pread(reference_descriptor, length, offset):
            read_count += 1
        else:
            sys.exit(f"row_index={row_index}: wrong data at offset={offset}, length={length}")
    if write_count == 0:
        sys.exit("the selected rows hold no write")
    print(f"write_count={write_count} written_bytes={written_bytes} read_count={read_count}")


def main(trace_file, first_row, row_count, nbd_url, reference_file):
    disk = nbd.NBD()
    disk.connect_uri(nbd_url)
    with open(trace_file, newline="") as trace, open(reference_file, "r+b") as reference:
        rows = itertools.islice(enumerate(csv.DictReader(trace)), int(first_row), int(first_row) + int(row_count))
        replay_rows(rows, disk, reference.fileno())
    disk.shutdown()


if __name__ == "__main__":
    main(*sys.argv[1:])
