// Runs in the NIC's driver for each frame: stamps it, and copies its head into this core's ring. It parses nothing.
#include <linux/bpf.h>
// libbpf's header needs the kernel's types.
#include <bpf/bpf_helpers.h>

#include "layout.h"

// The loader sets the lengths of `cores` and `blocks`.
#define MAPPED_ARRAY(name, Value)      \
  struct {                             \
    __uint(type, BPF_MAP_TYPE_ARRAY);  \
    __uint(map_flags, BPF_F_MMAPABLE); \
    __uint(key_size, sizeof(__u32));   \
    __uint(value_size, sizeof(Value)); \
    __uint(max_entries, 1);            \
  } name SEC(".maps")

MAPPED_ARRAY(pools, struct XdpPool);
MAPPED_ARRAY(cores, struct XdpCore);
MAPPED_ARRAY(blocks, struct XdpBlock);

// Much quicker than the kernel's helper. 0 unless it is a head or a shorter frame, in one piece.
XDP_INLINE int copy_words(struct xdp_md* frame, __u8* to, __u64 held) {
  const __u8* from = (const __u8*)(long)frame->data;
  const __u8* end = (const __u8*)(long)frame->data_end;
  if (held == xdp_head_bytes && from + xdp_head_bytes <= end) {
    *(__u32*)to = *(const __u32*)from;
#pragma unroll
    for (int at = xdp_head_bytes % 8; at < xdp_head_bytes; at += 8) *(__u64*)(to + at) = *(const __u64*)(from + at);
    return 1;
  }
  __u64 last = held - 8;
  barrier_var(last);
  if (last > xdp_head_bytes - 8) return 0;
#pragma unroll
  for (int at = 0; at + 8 <= xdp_head_bytes; at += 8) {
    if (from + at + 8 > end) break;
    *(__u64*)(to + at) = *(const __u64*)(from + at);
  }
  // The processor fetches ahead only while every cache line is written, which saves a short frame 30 ns.
  if (held <= xdp_head_bytes - 128) to[xdp_head_bytes - 128] = 0;
  if (held <= xdp_head_bytes - 64) to[xdp_head_bytes - 64] = 0;
  const __u8* last_word = from + last;
  barrier_var(last_word);
  if (last_word + 8 > end) return 0;
  *(__u64*)(to + last) = *(const __u64*)last_word;
  return 1;
}

// 0 if there is no room. `key` is room for an index.
XDP_INLINE int write_frame(struct xdp_md* frame, struct XdpPool* pool, struct XdpCore* core, __u32* key,
                           int copies_words) {
  *key = core->block;
  struct XdpBlock* block = bpf_map_lookup_elem(&blocks, key);
  if (block && xdp_ends_block(core->offset)) {
    if (!xdp_extend(pool, core, block)) return 0;
    *key = core->block;
    block = bpf_map_lookup_elem(&blocks, key);
  }
  // The verifier must see each bound checked on the very register that is then used.
  __u64 offset = core->offset;
  barrier_var(offset);
  if (!block || xdp_ends_block(offset)) return 0;
  struct XdpRecord* record = (struct XdpRecord*)(block->records + offset);
  record->stamp = bpf_ktime_get_ns();
  const __u64 length = bpf_xdp_get_buff_len(frame);
  record->wire_length = length < 0xffff ? length : 0xffff;
  __u64 held = record->held = xdp_bytes_to_hold(pool, record->wire_length);
  // Older verifiers learn nothing from a comparison with 0, so it wraps round.
  held -= 1;
  barrier_var(held);
  if (held >= xdp_whole_bytes) return 0;
  const int is_copied = copies_words && copy_words(frame, record->bytes, held + 1);
  if (!is_copied && bpf_xdp_load_bytes(frame, 0, record->bytes, held + 1) != 0) return 0;
  xdp_commit(core, record->held);
  return 1;
}

XDP_INLINE int capture(struct xdp_md* frame, int copies_words) {
  __u32 key = 0;
  struct XdpPool* pool = bpf_map_lookup_elem(&pools, &key);
  if (!pool) return XDP_ABORTED;
  key = bpf_get_smp_processor_id();
  struct XdpCore* core = bpf_map_lookup_elem(&cores, &key);
  if (!core) return XDP_ABORTED;

  int is_written = 0;
  // On a real-time kernel, one queue's thread may interrupt another's.
  if (!XDP_LOAD(core->is_writing)) {
    XDP_PUBLISH(core->is_writing, 1);
    barrier();
    is_written = write_frame(frame, pool, core, &key, copies_words);
    XDP_PUBLISH(core->is_writing, 0);
  }
  if (!is_written) __sync_fetch_and_add(&core->dropped, 1);
  return XDP_LOAD(pool->passes_on) ? XDP_PASS : XDP_DROP;
}

SEC("xdp.frags")
int sojourn_capture(struct xdp_md* frame) { return capture(frame, 1); }

// For kernels that let a program compare pointers into a frame only with CAP_PERFMON.
SEC("xdp.frags")
int sojourn_plain(struct xdp_md* frame) { return capture(frame, 0); }
