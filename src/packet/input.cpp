#include "packet/input.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <zlib.h>

#include <cstring>
#include <thread>

namespace sojourn::packet {
namespace {

/// Stays in the L2 cache between being read and being parsed.
constexpr size_t buffer_bytes = 128 << 10;
/// Lets a writer run ahead for some tens of milliseconds while the reader is busy.
constexpr int pipe_bytes = 1 << 20;
/// A writer that flushes every frame, as `tcpdump -U` does, would wake the reader for each. So a small read is followed
/// by time for frames to gather.
constexpr ssize_t small_read_bytes = 4096;
constexpr Nanos gathering_time = 1ms;
constexpr int gzip_window_bits = 16 + MAX_WBITS;

std::shared_ptr<z_stream> make_inflater() {
  std::shared_ptr<z_stream> stream(new z_stream{}, [](z_stream* done) {
    inflateEnd(done);
    delete done;
  });
  if (inflateInit2(stream.get(), gzip_window_bits) != Z_OK) throw std::bad_alloc();
  return stream;
}

}  // namespace

std::span<uint8_t> Input::Buffer::make_room() {
  if (begin > 0) {
    std::memmove(bytes.data(), bytes.data() + begin, size());
    end -= std::exchange(begin, 0);
  }
  if (end == bytes.size()) bytes.resize(std::max(buffer_bytes, 2 * end));
  return std::span(bytes).subspan(end);
}

Input::Input(Descriptor descriptor, bool is_file, off_t start)
    : descriptor_(std::move(descriptor)),
      is_file_(is_file),
      start_(start),
      position_(start),
      headroom_(std::max(fcntl(descriptor_.get(), F_GETPIPE_SZ), 0)) {}

Result<Input> Input::open(const std::filesystem::path& path) {
  Descriptor descriptor(path == "-" ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                                    : ::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  if (!descriptor || fstat(descriptor.get(), &status) != 0) return fail("cannot open it: {}", errno_text());
  if (S_ISDIR(status.st_mode)) return fail("it is a folder, not a capture file");
  if (isatty(descriptor.get()) != 0) return fail("it is a terminal; pipe a capture into it, as from tcpdump -U -w -");
  if (S_ISFIFO(status.st_mode)) fcntl(descriptor.get(), F_SETPIPE_SZ, pipe_bytes);
  const bool is_file = S_ISREG(status.st_mode);
  const off_t start = is_file ? lseek(descriptor.get(), 0, SEEK_CUR) : 0;
  return Input(std::move(descriptor), is_file, start);
}

Result<Input> Input::reopen() const {
  Descriptor copy(fcntl(descriptor_.get(), F_DUPFD_CLOEXEC, 0));
  if (!copy) return fail("cannot open it again: {}", errno_text());
  return Input(std::move(copy), true, start_);
}

bool Input::ready() const { return is_file_ || more_to_unpack_ || descriptor_.wait_readable(0ns); }

Result<bool> Input::fill(Nanos patience) {
  if (!more_to_unpack_) {
    if (!is_file_ && !descriptor_.wait_readable(patience)) return false;
    if (patience >= gathering_time) std::this_thread::sleep_until(gathered_at_);
    SOJOURN_TRY(read_into(gzip_ ? packed_ : plain_));
  }
  if (!sniffed_ && plain_.size() >= 2) {
    sniffed_ = true;
    if (unread()[0] == 0x1f && unread()[1] == 0x8b) {
      std::swap(plain_, packed_);
      gzip_ = make_inflater();
    }
  }
  if (gzip_ && !ended_) SOJOURN_TRY(unpack());
  return true;
}

Result<> Input::read_into(Buffer& buffer) {
  const std::span<uint8_t> room = buffer.make_room();
  const ssize_t size = is_file_ ? pread(descriptor_.get(), room.data(), room.size(), position_)
                                : read(descriptor_.get(), room.data(), room.size());
  if (size < 0 && (errno == EINTR || errno == EAGAIN)) return {};
  if (size < 0) return fail("cannot read it: {}", errno_text());
  if (!is_file_) {
    const auto now = std::chrono::steady_clock::now();
    if (size < small_read_bytes) gathered_at_ = now + gathering_time;
    headroom_.note_read(size, now.time_since_epoch());
    has_drained_ = size < std::ssize(room);
  }
  position_ += size;
  buffer.end += size;
  ended_ = size == 0;
  return {};
}

Result<> Input::unpack() {
  // Tapes and some archivers pad a member with zeros.
  while (!inside_member_ && packed_.size() > 0 && packed_.bytes[packed_.begin] == 0) ++packed_.begin;
  more_to_unpack_ = false;
  if (!inside_member_ && packed_.size() == 0) return {};

  const std::span<uint8_t> room = plain_.make_room();
  gzip_->next_in = packed_.bytes.data() + packed_.begin;
  gzip_->avail_in = packed_.size();
  gzip_->next_out = room.data();
  gzip_->avail_out = room.size();
  const int status = inflate(gzip_.get(), Z_NO_FLUSH);
  if (status != Z_OK && status != Z_STREAM_END && status != Z_BUF_ERROR) {
    return fail("its gzip data is damaged: {}", gzip_->msg != nullptr ? gzip_->msg : zError(status));
  }
  packed_.begin = packed_.end - gzip_->avail_in;
  plain_.end += room.size() - gzip_->avail_out;
  more_to_unpack_ = packed_.size() > 0 || gzip_->avail_out == 0;
  inside_member_ = status != Z_STREAM_END;
  if (!inside_member_) inflateReset(gzip_.get());
  return {};
}

}  // namespace sojourn::packet
