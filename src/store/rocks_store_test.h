// The input store on RocksDB, to measure against segments (journal/slice-storage.md).
//
// Keys start with the slot, so that they come nearly in order and dead input goes by range. Each shard's slices are one
// value, and the header another. Slots that only some lanes need are thinned key by key.
#pragma once

#include <rocksdb/convenience.h>
#include <rocksdb/db.h>

#include <boost/endian/conversion.hpp>

#include "store/input_store.h"

namespace sojourn::store {

class RocksStore final : public InputStore {
 public:
  explicit RocksStore(const std::string& folder) {
    rocksdb::Options options;
    options.create_if_missing = true;
    options.compression = rocksdb::kNoCompression;
    options.write_buffer_size = 64 << 20;
    options.max_write_buffer_number = 3;
    options.max_background_jobs = 4;
    options.level_compaction_dynamic_level_bytes = true;
    options.recycle_log_file_num = 4;
    options.wal_recovery_mode = rocksdb::WALRecoveryMode::kSkipAnyCorruptedRecords;
    rocksdb::DB* opened = nullptr;
    or_throw(result_of(rocksdb::DB::Open(options, folder, &opened)));
    db_.reset(opened);
  }

  Result<> append(std::span<const Part> parts) override {
    rocksdb::WriteBatch writes;
    for (const Part& part : parts) {
      std::map<Shard, ByteWriter> values;
      for (const batch::EncodedSlice& slice : part.batch.slices) put(values[shard_of(part.batch.header, slice)], slice);
      put(values[shard_count], std::pair(part.shards, batch::encode_report(batch::Batch{part.batch.header, {}})));
      for (const auto& [shard, value] : values) writes.Put(key_of(part.id(), shard), text_of(value.view()));
      sites_[part.id().probe] = part.batch.header.site;
    }
    rocksdb::WriteOptions durable;
    durable.sync = true;
    return result_of(db_->Write(durable, &writes));
  }

  Result<Part> load(const BatchId& id, ShardSet shards) override {
    const SharedBytes label = value_at(key_of(id, shard_count));
    if (label.empty()) return Part();
    ByteReader in(label);
    const ShardSet held = in.varint();
    auto bare = batch::decode_report(in.shared());
    SOJOURN_TRY(bare);
    Part part{held & shards, std::get<batch::Batch>(std::move(*bare))};
    for (const Shard shard : each(part.shards)) {
      for (ByteReader slices(value_at(key_of(id, shard))); !slices.rest().empty();) get(slices, part.batch.slices.emplace_back());
    }
    return part;
  }

  Result<> sweep(const Needs& needs) override {
    const std::string end = key_of({0, std::max<Slot>(needs.any.hull().begin, 0), 0}, 0);
    const rocksdb::Slice last(end);
    SOJOURN_TRY(result_of(rocksdb::DeleteFilesInRange(db_.get(), db_->DefaultColumnFamily(), nullptr, &last, false)));
    Slot live = 0;
    for (const auto& [lane, slots] : needs.lanes) live = std::max(live, slots.hull().begin);
    if (live == needs.any.hull().begin) return {};
    rocksdb::WriteBatch deletes;
    for (; thinned_ < live - slots_before_thinning; ++thinned_) {
      for (const auto& [probe, site] : sites_) {
        for (const Shard shard : each(~needs.shards_needing(site, thinned_))) deletes.Delete(key_of({probe, thinned_, 0}, shard));
      }
    }
    return result_of(db_->Write({}, &deletes));
  }

  [[nodiscard]] Room room() const override { return Room::plenty; }
[[nodiscard]] uint64_t stored_bytes() const override {
    uint64_t bytes = 0;
    db_->GetIntProperty("rocksdb.total-sst-files-size", &bytes);
    return bytes;
  }

 private:
  static constexpr Slot slots_before_thinning = 80;

  static Result<> result_of(const rocksdb::Status& status) { return status.ok() ? Result<>() : fail("{}", status.ToString()); }

  static std::string key_of(const BatchId& id, Shard shard) {
    ByteWriter key;
    key.fixed(boost::endian::native_to_big(id.slot));
    key.fixed(id.probe);
    key.fixed(id.incarnation);
    key.fixed(static_cast<uint8_t>(shard));
    return std::string(text_of(key.view()));
  }

  SharedBytes value_at(const std::string& key) {
    rocksdb::PinnableSlice value;
    if (!db_->Get({}, db_->DefaultColumnFamily(), key, &value).ok()) return {};
    return Bytes(value.data(), value.data() + value.size());
  }

  std::unique_ptr<rocksdb::DB> db_;
  std::map<config::ProbeId, config::SiteId> sites_;
  Slot thinned_ = 0;
};

}  // namespace sojourn::store
