"""Measures when the sequencer's machines could not reach a quorum of the mirrors' machines.

Links are cut from outside, some time after the request for it, and the history check needs the true interval.
"""

import asyncio
import threading
import time

PROBE_INTERVAL_SECONDS = 0.1
# Linux repeats a lost SYN after a second, so each probe is one packet.
PROBE_TIMEOUT_SECONDS = 0.9
# A shorter series of lost probes may be overload.
MIN_CUT_SECONDS = 2

Interval = tuple[float, float]  # Unix times
Probe = tuple[float, float | None]  # when it was sent, and its round-trip time unless it was lost


async def send_probe(host: str, port: int) -> Probe:
    send_time = time.time()
    try:
        _, writer = await asyncio.wait_for(asyncio.open_connection(host, port), PROBE_TIMEOUT_SECONDS)
        writer.close()
    except ConnectionError:
        pass  # A reset is a response too.
    except (OSError, asyncio.TimeoutError):
        return send_time, None
    return send_time, time.time() - send_time


def find_cuts(probes: list[Probe]) -> list[Interval]:
    """Returns intervals throughout which the link was down. A probe may be lost up to a round trip after it was sent.

    >>> find_cuts([(0, 0.25), (1, None), (2, 0.5), (3, None), (5, None), (7, None), (8, 0.75)])
    [(3.25, 7)]
    """
    round_trip_time = min((seconds for _, seconds in probes if seconds is not None), default=PROBE_TIMEOUT_SECONDS)
    series: list[list[float]] = [[]]
    for send_time, seconds in probes:
        if seconds is None:
            series[-1].append(send_time)
        elif series[-1]:
            series.append([])
    return [(lost[0] + round_trip_time, lost[-1]) for lost in series if lost and lost[-1] - lost[0] >= MIN_CUT_SECONDS]


def measure_cuts(addresses: list[tuple[str, int]], end_time: float, is_stopping: threading.Event) -> list[list[Interval]]:
    """Returns the cuts of the link to each of addresses until the Unix time end_time."""

    async def probe_address(host: str, port: int) -> list[Interval]:
        tasks = []
        while time.time() < end_time and not is_stopping.is_set():
            tasks.append(asyncio.create_task(send_probe(host, port)))
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
        return find_cuts(await asyncio.gather(*tasks))

    async def probe_addresses() -> list[list[Interval]]:
        return await asyncio.gather(*(probe_address(*address) for address in addresses))

    return asyncio.run(probe_addresses())


def find_overlaps(interval_lists: list[list[Interval]], min_count: int) -> list[Interval]:
    """Returns the times that at least min_count of interval_lists cover.

    >>> find_overlaps([[(1, 5), (8, 9)], [(2, 7)], [(4, 6)], []], 2)
    [(2, 6)]
    """
    changes = sorted(change for intervals in interval_lists for start, end in intervals for change in ((start, 1), (end, -1)))
    overlaps, count, start_time = [], 0, 0.0
    for change_time, difference in changes:
        count += difference
        if difference > 0 and count == min_count:
            start_time = change_time
        elif difference < 0 and count == min_count - 1:
            overlaps.append((start_time, change_time))
    return overlaps


def find_outages(cuts_by_sequencer: list[list[list[Interval]]], quorum: int) -> list[Interval]:
    """Returns the times at which no replica of the sequencer reached quorum mirrors.

    >>> find_outages([[[(1, 9)], [(2, 9)], []], [[(1, 8)], [], [(3, 9)]]], quorum=2)
    [(3, 8)]
    """
    return find_overlaps([find_overlaps(cuts, len(cuts) - quorum + 1) for cuts in cuts_by_sequencer], len(cuts_by_sequencer))
