// The memory that the XDP program shares with the probe, and how frames are written into it. It is C, for the kernel.
//
// Each core has a ring of its own, so writing a frame takes no lock. A ring is a chain of blocks from one pool, so one
// busy core can have all of the memory, and an idle one holds only a block.
#pragma once

#include <linux/types.h>

// NOLINTBEGIN: C has none of the forms that the checks ask for.
#ifdef __bpf__
// x86 keeps stores in order, and loads too, so only the compiler must be held back.
#define XDP_LOAD(place) (*(volatile typeof(place)*)&(place))
#define XDP_PUBLISH(place, value)  \
  do {                             \
    asm volatile("" ::: "memory"); \
    XDP_LOAD(place) = (value);     \
  } while (0)
#else
#define XDP_LOAD(place) __atomic_load_n(&(place), __ATOMIC_ACQUIRE)
#define XDP_PUBLISH(place, value) __atomic_store_n(&(place), value, __ATOMIC_RELEASE)
#endif

enum {
  xdp_slot_bytes = 256,  ///< Records are multiples of this, so the reader can fetch them before it knows their lengths.
  xdp_head_bytes = 244,  ///< What is usually kept of a frame: enough for the hashed bytes inside tunnels.
  xdp_whole_bytes = 1600,  ///< The most that is kept, as with AF_PACKET.
  xdp_block_bytes = 32 << 10,
  xdp_most_blocks = 16 << 10,
};

/// With so short a header, all that is hashed of an IPv4 packet lies in the first two cache lines.
struct XdpRecord {
  __u64 stamp;  ///< On CLOCK_MONOTONIC, since the program cannot read the time of day.
  __u16 wire_length;
  __u16 held;
  __u8 bytes[xdp_whole_bytes];  ///< The next record lies over what is not held.
};

struct __attribute__((aligned(128))) XdpBlock {
  __u8 records[xdp_block_bytes - sizeof(__u64)];
  __u64 next;  ///< The number of the next block of its ring, plus one. 0 until there is one.
};

/// The writing end of one core's ring.
struct XdpCore {
  __u64 written;
  __u64 dropped;
  __u32 block;
  __u32 offset;
  __u64 is_writing;
  __u64 padding[12];  ///< Processors fetch cache lines in pairs.
};

struct XdpPool {
  __u32 keeps_whole;  ///< Up to xdp_whole_bytes of each frame.
  __u32 passes_on;    ///< Frames go on to the host, and are not dropped.
  __u64 padding[15];
  __s64 free_count;
  __u64 free_taken;
  __u64 free[xdp_most_blocks];  ///< A queue of block numbers plus one. Whoever takes one leaves 0.
};

#define XDP_INLINE static inline __attribute__((always_inline))

XDP_INLINE __u32 xdp_record_bytes(__u32 held) {
  return (__builtin_offsetof(struct XdpRecord, bytes) + held + xdp_slot_bytes - 1) / xdp_slot_bytes * xdp_slot_bytes;
}

/// Whether the longest record might not fit at this offset.
XDP_INLINE int xdp_ends_block(__u64 offset) {
  return offset > xdp_block_bytes - sizeof(__u64) - xdp_record_bytes(xdp_whole_bytes);
}

/// Moves a core on from its block, which is `full`. 0 if the pool is empty.
XDP_INLINE int xdp_extend(struct XdpPool* pool, struct XdpCore* core, struct XdpBlock* full) {
  if (XDP_LOAD(pool->free_count) <= 0) return 0;
  if (__sync_fetch_and_add(&pool->free_count, -1) <= 0) {
    __sync_fetch_and_add(&pool->free_count, 1);
    return 0;
  }
  const __u64 place = __sync_fetch_and_add(&pool->free_taken, 1) % xdp_most_blocks;
  core->block = __sync_lock_test_and_set(&pool->free[place], 0) - 1;
  XDP_PUBLISH(full->next, core->block + 1);
  core->offset = 0;
  return 1;
}

XDP_INLINE __u32 xdp_bytes_to_hold(struct XdpPool* pool, __u32 wire_length) {
  const __u32 most = XDP_LOAD(pool->keeps_whole) ? xdp_whole_bytes : xdp_head_bytes;
  return wire_length < most ? wire_length : most;
}

/// Shows the reader the record that has been written at the core's offset.
XDP_INLINE void xdp_commit(struct XdpCore* core, __u32 held) {
  core->offset += xdp_record_bytes(held);
  XDP_PUBLISH(core->written, core->written + 1);
}
// NOLINTEND
