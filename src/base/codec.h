// The binary encoding shared by messages and files (docs/formats/encoding.md).
//
// pack() and unpack() encode any aggregate field by field, so a struct's declaration is its format. A field that a
// release adds is declared as Since<its level> (base/level.h). Hot formats use ByteWriter and ByteReader directly.
#pragma once

#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstring>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "base/bytes.h"
#include "base/level.h"
#include "base/result.h"

namespace sojourn {

static_assert(std::endian::native == std::endian::little, "fixed-width fields are copied as they lie in memory");

constexpr uint64_t zigzag(int64_t value) {
  return (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63);
}
constexpr int64_t unzigzag(uint64_t value) {
  return static_cast<int64_t>(value >> 1) ^ -static_cast<int64_t>(value & 1);
}

class ByteWriter {
 public:
  ByteWriter() = default;
  explicit ByteWriter(Level level) : level_(level) {}
  ByteWriter(ByteWriter&& other) noexcept { *this = std::move(other); }
  ByteWriter& operator=(ByteWriter&& other) noexcept {
    buffer_ = std::exchange(other.buffer_, {});
    size_ = std::exchange(other.size_, 0);
    level_ = other.level_;
    return *this;
  }

  void varint(uint64_t value) {
    uint8_t* const start = room(10);
    uint8_t* at = start;
    for (; value >= 0x80; value >>= 7) *at++ = static_cast<uint8_t>(value | 0x80);
    *at++ = static_cast<uint8_t>(value);
    size_ += at - start;
  }
  void raw(ByteView bytes) {
    if (bytes.empty()) return;
    if (bytes.size() > buffer_.size() - size_) return append(bytes);
    std::memcpy(&buffer_[size_], bytes.data(), bytes.size());
    size_ += bytes.size();
  }
  template <typename T>
  void fixed(const T& value) {
    std::memcpy(room(sizeof value), &value, sizeof value);
    size_ += sizeof value;
  }
  void sized(ByteView bytes) {
    varint(bytes.size());
    raw(bytes);
  }

  /// Replaces what was written at `offset`.
  template <typename T>
  void overwrite(size_t offset, const T& value) {
    std::memcpy(&buffer_[offset], &value, sizeof value);
  }

  void reserve(size_t size) { buffer_.reserve(size + spare); }
  void clear() { size_ = 0; }
  [[nodiscard]] Level level() const { return level_; }
  [[nodiscard]] ByteView view() const { return {buffer_.data(), size_}; }
  [[nodiscard]] Bytes take() {
    buffer_.resize(std::exchange(size_, 0));
    return std::exchange(buffer_, {});
  }

 private:
  static constexpr size_t spare = 64;

  uint8_t* room(size_t size) {
    if (size > buffer_.size() - size_) grow(size);
    return &buffer_[size_];
  }
  [[gnu::noinline]] void grow(size_t size) { buffer_.resize(size_ + std::max(size, spare)); }
  [[gnu::noinline]] void append(ByteView bytes) {
    buffer_.resize(size_);
    buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
    size_ = buffer_.size();
  }

  Bytes buffer_;  ///< Runs a little ahead of size_, so that small writes need only one check.
  size_t size_ = 0;
  Level level_ = first_level;
};

/// Reading past the end gives zeros and sets failed(), so a decoder checks once, at its end.
class ByteReader {
 public:
  explicit ByteReader(ByteView bytes) : rest_(bytes) {}
  /// SharedBytes read from this reader share `bytes` rather than copy it.
  explicit ByteReader(const SharedBytes& bytes) : owner_(bytes), rest_(bytes.view()) {}
  explicit ByteReader(const Bytes& bytes) : rest_(bytes) {}

  uint64_t varint() {
    if (!rest_.empty() && rest_.front() < 0x80) return raw(1).front();
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && !rest_.empty(); shift += 7) {
      const uint8_t byte = rest_.front();
      rest_ = rest_.subspan(1);
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    reject();
    return 0;
  }
  ByteView raw(size_t size) {
    if (size > rest_.size()) {
      reject();
      return {};
    }
    const ByteView taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }
  template <typename T>
  T fixed() {
    T value{};
    if (const ByteView bytes = raw(sizeof value); !bytes.empty()) std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }
  ByteView sized() { return raw(varint()); }
  SharedBytes shared() {
    const ByteView bytes = sized();
    return owner_.empty() ? SharedBytes(Bytes(bytes.begin(), bytes.end())) : owner_.share(bytes);
  }
  /// A number of items that each take a byte or more, so a false count cannot outgrow the input.
  size_t count() {
    const uint64_t items = varint();
    if (items > rest_.size()) reject();
    return failed_ ? 0 : items;
  }

  void reject() {
    failed_ = true;
    rest_ = {};
  }
  [[nodiscard]] bool failed() const { return failed_; }
  [[nodiscard]] ByteView rest() const { return rest_; }
  /// The one at which the bytes were written.
  [[nodiscard]] Level level() const { return level_; }
  void set_level(Level level) { level_ = level; }

 private:
  SharedBytes owner_;
  ByteView rest_;
  bool failed_ = false;
  Level level_ = first_level;
};

namespace codec_detail {
template <typename T, template <typename...> typename Template>
inline constexpr bool is = false;
template <template <typename...> typename Template, typename... Args>
inline constexpr bool is<Template<Args...>, Template> = true;

template <typename T>
inline constexpr bool is_array = false;
template <typename T, size_t Size>
inline constexpr bool is_array<std::array<T, Size>> = true;

template <typename T>
inline constexpr bool is_fixed = std::is_floating_point_v<T> || std::is_same_v<T, uint8_t>;
template <size_t Size>
inline constexpr bool is_fixed<std::array<uint8_t, Size>> = true;

template <typename T>
inline constexpr bool is_added = false;
template <Level From, typename T>
inline constexpr bool is_added<Since<From, T>> = true;
}  // namespace codec_detail

template <typename T>
void put(ByteWriter& out, const T& value) {
  using namespace codec_detail;
  if constexpr (is_fixed<T>) {
    out.fixed(value);
  } else if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
    out.varint(static_cast<uint64_t>(value));
  } else if constexpr (std::is_integral_v<T>) {
    out.varint(zigzag(value));
  } else if constexpr (is<T, std::chrono::duration>) {
    put(out, value.count());
  } else if constexpr (std::is_same_v<T, std::string>) {
    out.sized(bytes_of(value));
  } else if constexpr (std::is_same_v<T, Bytes>) {
    out.sized(value);
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    out.sized(value.view());
  } else if constexpr (is<T, std::optional>) {
    put(out, value.has_value());
    if (value) put(out, *value);
  } else if constexpr (is<T, std::variant>) {
    out.varint(value.index());
    std::visit([&](const auto& chosen) { put(out, chosen); }, value);
  } else if constexpr (is<T, std::pair>) {
    put(out, value.first);
    put(out, value.second);
  } else if constexpr (is<T, std::vector> || is<T, std::map> || is_array<T>) {
    if constexpr (!is_array<T>) out.varint(value.size());
    for (const auto& item : value) put(out, item);
  } else if constexpr (is_added<T>) {
    if (out.level() >= T::since) put(out, value.value);
  } else if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { put(out, field); });
  }
}

template <typename T>
void get(ByteReader& in, T& value);

template <typename... Choices>
void get_choice(ByteReader& in, std::variant<Choices...>& value) {
  const uint64_t index = in.varint();
  if (index >= sizeof...(Choices)) return in.reject();
  uint64_t position = 0;
  ((position++ == index ? get(in, value.template emplace<Choices>()) : void()), ...);
}

/// An enum's value is not checked: the decoder that owns the format must do that.
template <typename T>
void get(ByteReader& in, T& value) {
  using namespace codec_detail;
  if constexpr (is_fixed<T>) {
    value = in.fixed<T>();
  } else if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
    value = static_cast<T>(in.varint());
  } else if constexpr (std::is_integral_v<T>) {
    value = static_cast<T>(unzigzag(in.varint()));
  } else if constexpr (is<T, std::chrono::duration>) {
    value = T(unzigzag(in.varint()));
  } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, Bytes>) {
    const ByteView bytes = in.sized();
    value.assign(bytes.begin(), bytes.end());
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    value = in.shared();
  } else if constexpr (is<T, std::optional>) {
    value.reset();
    if (in.varint() != 0) get(in, value.emplace());
  } else if constexpr (is<T, std::variant>) {
    get_choice(in, value);
  } else if constexpr (is<T, std::pair>) {
    get(in, value.first);
    get(in, value.second);
  } else if constexpr (is<T, std::vector>) {
    value.clear();
    for (size_t left = in.count(); left > 0 && !in.failed(); --left) get(in, value.emplace_back());
  } else if constexpr (is<T, std::map>) {
    value.clear();
    for (size_t left = in.count(); left > 0 && !in.failed(); --left) {
      typename T::key_type key{};
      get(in, key);
      get(in, value[key]);
    }
  } else if constexpr (is_array<T>) {
    for (auto& item : value) get(in, item);
  } else if constexpr (is_added<T>) {
    if (in.level() >= T::since) get(in, value.value);
  } else if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&](auto& field) { get(in, field); });
  }
}

/// Names a format and the version that this release writes.
struct Format {
  const char* name;
  uint8_t version;
};

/// Stands where the version would, ahead of the level of a value that was written above the first.
inline constexpr uint8_t level_mark = 0;

/// What goes ahead of a packed value.
inline void put_heading(ByteWriter& out, Format format) {
  if (out.level() > first_level) {
    out.fixed(level_mark);
    out.varint(out.level());
  }
  out.fixed(format.version);
}

/// Sets the reader's level, which must be `newest` at most.
[[nodiscard]] Result<> get_heading(ByteReader& in, Format format, Level newest);

/// `level` is the one in force, or the reader's newest if that is lower. Formats with no added field need none.
template <typename T>
[[nodiscard]] Bytes pack(Format format, const T& value, Level level = first_level) {
  ByteWriter out(level);
  put_heading(out, format);
  put(out, value);
  return out.take();
}

/// `bytes` is a ByteView, Bytes or SharedBytes, and must hold exactly one value.
template <typename T, typename Source>
[[nodiscard]] Result<T> unpack(Format format, const Source& bytes, Level newest = levels_of_this_release().newest) {
  ByteReader in(bytes);
  SOJOURN_TRY(get_heading(in, format, newest));
  T value{};
  get(in, value);
  if (in.failed() || !in.rest().empty()) return fail("{} is damaged or cut short", format.name);
  return value;
}

}  // namespace sojourn
