#include "store/small_parts.h"

namespace sojourn::store {

class SmallParts::View final : public File {
 public:
  View(SmallParts& owner, std::shared_ptr<const File> file, Extent part, Slot slot)
      : owner_(owner), file_(std::move(file)), part_(part), slot_(slot) {}

  Result<> append(ByteView /*bytes*/) override { return fail("a saved part takes no writes"); }
  Result<> sync() override { return append({}); }
  Result<> truncate(uint64_t /*size*/) override { return append({}); }
  [[nodiscard]] uint64_t size() const override { return file_->size(); }

  [[nodiscard]] Result<Bytes> read(uint64_t offset, size_t size) const override {
    if (offset < part_.offset || offset + size > part_.offset + part_.size) return file_->read(offset, size);
    std::unique_lock lock(mutex_);
    std::shared_ptr<const Bytes> whole = whole_.lock();
    lock.unlock();  // A read that hangs must hold up no other shard.
    if (!whole) {
      auto bytes = file_->read(part_.offset, part_.size);
      SOJOURN_TRY(bytes);
      owner_.keep(slot_, whole = std::make_shared<const Bytes>(std::move(*bytes)));
      lock.lock();
      whole_ = whole;
    }
    const ByteView wanted = ByteView(*whole).subspan(offset - part_.offset, size);
    return Bytes(wanted.begin(), wanted.end());
  }

 private:
  SmallParts& owner_;
  std::shared_ptr<const File> file_;
  Extent part_;
  Slot slot_;
  mutable std::mutex mutex_;
  mutable std::weak_ptr<const Bytes> whole_;
};

std::shared_ptr<const File> SmallParts::view(std::shared_ptr<const File> file, Extent part, Slot slot) {
  return part.size <= largest_bytes ? std::make_shared<const View>(*this, std::move(file), part, slot) : file;
}

void SmallParts::keep(Slot slot, std::shared_ptr<const Bytes> bytes) {
  const std::scoped_lock lock(mutex_);
  kept_bytes_ += kept_.emplace_back(slot, std::move(bytes)).second->size();
  for (; kept_bytes_ > most_kept_bytes || kept_.front().first < slot - kept_slots; kept_.pop_front())
    kept_bytes_ -= kept_.front().second->size();
}

}  // namespace sojourn::store
