// Included once by each program that matches packets. jemalloc reads this at the start.
//
// Jobs wander among threads, and by default each thread's arena would keep what its last large job freed. Memory swings
// with every second's verdicts, so pages that go back to the kernel sooner than this are soon faulted in again.
// Matching reaches all over its memory, so huge pages save a tenth of the CPU. It also frees in bursts, and a thread's
// cache that is trimmed as often as by default is always empty or full. Trimmed so seldom, it must take nothing larger
// than a page of groups, since the rarer sizes would be two thirds of it.
#pragma once

extern "C" {
// NOLINTNEXTLINE(misc-definitions-in-headers): an inline variable that the program never reads would be left out.
const char* malloc_conf =
    "narenas:2,dirty_decay_ms:5000,thp:always,metadata_thp:auto,tcache_gc_incr_bytes:4194304,tcache_max:5120";
}
