// A hash index from well-mixed 64-bit keys to small numbers, for tables that keep the keys themselves.
//
// An entry is four bytes, since a lane's index is cold each time that it is used. It holds the number, and as many of
// the key's bits as there is room for. Four entries are compared at once, which makes a search's branches predictable.
// Nothing is ever deleted: a stale entry fails the owner's comparison, and the owner builds the index anew when it
// fills up.
#pragma once

#include <emmintrin.h>

#include <cassert>
#include <vector>

#include "match/input/group.h"

namespace sojourn::match {

class KeyIndex {
  /// Filled from its start. An entry in use has its top bit set.
  struct alignas(16) Bucket {
    std::array<uint32_t, 4> entries;
  };

 public:
  /// Every key must have this bit.
  static constexpr uint32_t key_mark = 1U << 31;
  /// That many groups are 5 GiB in one direction of one lane.
  static constexpr uint32_t most_numbers = 1U << 26;

  /// Valid until the next reset(). Loops hold a copy, which the compiler can keep in registers.
  class Entries {
   public:
    [[nodiscard]] uint64_t home_of(uint64_t key) const { return (key >> 32) * size_ >> 32; }
    void prefetch(uint64_t home) const { prefetch_line(&buckets_[home]); }
    /// The first number that a search would try, or else any that is in the index, or 0.
    [[nodiscard]] uint32_t guess(uint64_t key, uint64_t home) const {
      return buckets_[home].entries[std::countr_zero(matches(buckets_[home], key) | 8)] & ~tag_mask_;
    }

    /// Offers `accepts` each number that may be the key's. If it takes none, `add` gives the key a number.
    template <typename Accepts, typename Add>
    [[gnu::always_inline]] uint32_t find_or_add(uint64_t key, uint64_t home, Accepts&& accepts, Add&& add) const {
      const uint32_t tag = key & tag_mask_;
      for (Bucket* bucket = buckets_ + home;; bucket = next(bucket)) {
        for (unsigned left = matches(*bucket, key); left != 0; left &= left - 1) {
          const uint32_t number = bucket->entries[std::countr_zero(left)] ^ tag;
          if (accepts(number)) [[likely]]
            return number;
        }
        const unsigned place = used(*bucket);
        if (place == bucket->entries.size()) [[unlikely]]
          continue;
        const uint32_t number = add();
        bucket->entries[place] = tag | number;
        return number;
      }
    }

    /// Offers `accepts` each number that may be the key's, until it takes one.
    template <typename Accepts>
    [[nodiscard]] bool find(uint64_t key, Accepts&& accepts) const {
      for (Bucket* bucket = buckets_ + home_of(key);; bucket = next(bucket)) {
        for (unsigned left = matches(*bucket, key); left != 0; left &= left - 1) {
          if (accepts(bucket->entries[std::countr_zero(left)] & ~tag_mask_)) return true;
        }
        if (used(*bucket) < bucket->entries.size()) return false;
      }
    }

    void add(uint64_t key, uint32_t number) const {
      Bucket* bucket = buckets_ + home_of(key);
      while (bucket->entries.back() != 0) bucket = next(bucket);
      bucket->entries[used(*bucket)] = (key & tag_mask_) | number;
    }

   private:
    friend KeyIndex;
    Entries(std::span<Bucket> buckets, uint32_t tag_mask)
        : buckets_(buckets.data()), size_(buckets.size()), tag_mask_(tag_mask) {}

    static unsigned signs(__m128i four) { return _mm_movemask_ps(_mm_castsi128_ps(four)); }
    static unsigned used(const Bucket& bucket) { return std::countr_zero(signs(std::bit_cast<__m128i>(bucket)) + 1); }
    [[nodiscard]] unsigned matches(const Bucket& bucket, uint64_t key) const {
      const __m128i tags = std::bit_cast<__m128i>(bucket) & _mm_set1_epi32(static_cast<int>(tag_mask_));
      return signs(_mm_cmpeq_epi32(tags, _mm_set1_epi32(static_cast<int>(key & tag_mask_))));
    }
    Bucket* next(Bucket* bucket) const { return ++bucket == buckets_ + size_ ? buckets_ : bucket; }

    Bucket* buckets_;
    size_t size_;
    uint32_t tag_mask_;
  };

  [[nodiscard]] Entries entries() { return {buckets_, ~(number_limit_ - 1)}; }
  /// For that many more keys, with numbers below `numbers`.
  [[nodiscard]] bool has_room_for(size_t keys, size_t numbers) const {
    return added_ + keys < 2 * buckets_.size() && numbers <= number_limit_;
  }
  void note_added(size_t keys) { added_ += keys; }
  /// Empties it, for `kept` keys to be added again and `coming` new ones.
  void reset(size_t kept, size_t coming, size_t numbers) {
    assert(numbers <= most_numbers);
    // A new vector, or each lane would keep for ever the room that its busiest moment took.
    buckets_ = std::vector<Bucket>(5 * (kept + coming) / 4 + 4);
    number_limit_ = std::bit_ceil(8 * numbers);
    added_ = kept;
  }

 private:
  std::vector<Bucket> buckets_;
  size_t added_ = 0;
  uint32_t number_limit_ = 1;  // A power of two.
};

}  // namespace sojourn::match
