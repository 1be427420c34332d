#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace sojourn {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;

inline ByteView bytes_of(std::string_view text) { return {reinterpret_cast<const uint8_t*>(text.data()), text.size()}; }
inline std::string_view text_of(ByteView bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

/// Immutable bytes that keep their buffer alive. Copies are cheap and may cross threads.
class SharedBytes {
 public:
  SharedBytes() = default;
  SharedBytes(Bytes bytes)  // Implicit, so that a finished buffer can be handed over in one step.
      : buffer_(std::make_shared<const Bytes>(std::move(bytes))), view_(*buffer_) {}

  [[nodiscard]] ByteView view() const { return view_; }
  [[nodiscard]] size_t size() const { return view_.size(); }
  [[nodiscard]] bool empty() const { return view_.empty(); }

  /// `part` must lie inside view().
  [[nodiscard]] SharedBytes share(ByteView part) const {
    SharedBytes shared = *this;
    shared.view_ = part;
    return shared;
  }

  bool operator==(const SharedBytes& other) const { return text_of(view_) == text_of(other.view_); }

 private:
  std::shared_ptr<const Bytes> buffer_;
  ByteView view_;
};

}  // namespace sojourn
