// The bytes of a capture file or stream, unpacked if they are gzip, a buffer at a time.
#pragma once

#include <filesystem>
#include <memory>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/result.h"
#include "packet/pipe_headroom.h"

struct z_stream_s;  // NOLINT(readability-identifier-naming): zlib's name.

namespace sojourn::packet {

class Input {
 public:
  /// "-" is standard input. Never waits for a writer.
  [[nodiscard]] static Result<Input> open(const std::filesystem::path& path);
  /// A second reader, from the start. For files only.
  [[nodiscard]] Result<Input> reopen() const;

  /// Valid until the next fill().
  [[nodiscard]] ByteView unread() const { return ByteView(plain_.bytes).subspan(plain_.begin, plain_.size()); }
  void consume(size_t size) { plain_.begin += size; }

  /// Adds to unread(), growing the buffer if that fills it. False if `patience` ran out first.
  [[nodiscard]] Result<bool> fill(Nanos patience);

  [[nodiscard]] bool is_file() const { return is_file_; }
  [[nodiscard]] bool is_packed() const { return gzip_ != nullptr; }
  [[nodiscard]] bool ended() const { return ended_; }
  /// It ended inside a gzip member.
  [[nodiscard]] bool cut_off() const { return ended_ && inside_member_; }
  /// Whether fill() could do something without waiting.
  [[nodiscard]] bool ready() const;
  /// As CaptureSource::safe_pause(). Only a pipe has any.
  [[nodiscard]] Nanos safe_pause() const { return has_drained_ && !more_to_unpack_ ? headroom_.safe_pause() : 0ns; }

 private:
  struct Buffer {
    Bytes bytes;
    size_t begin = 0;
    size_t end = 0;

    [[nodiscard]] size_t size() const { return end - begin; }
    /// Moves the unread bytes to the front, and returns the space after them, which is never empty.
    std::span<uint8_t> make_room();
  };

  Input(Descriptor descriptor, bool is_file, off_t start);

  [[nodiscard]] Result<> read_into(Buffer& buffer);
  [[nodiscard]] Result<> unpack();

  Descriptor descriptor_;
  bool is_file_;
  off_t start_;
  off_t position_;
  std::chrono::steady_clock::time_point gathered_at_;
  PipeHeadroom headroom_;
  bool has_drained_ = false;  // The last read took all that there was.
  Buffer plain_;
  Buffer packed_;
  std::shared_ptr<z_stream_s> gzip_;
  bool sniffed_ = false;
  bool inside_member_ = false;
  bool more_to_unpack_ = false;
  bool ended_ = false;
};

}  // namespace sojourn::packet
