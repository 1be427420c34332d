#include "etcd/write_ahead_log.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <set>

#include "base/codec.h"

namespace sojourn::etcd {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t metadata_record = 1;
constexpr uint64_t entry_record = 2;
constexpr uint64_t snapshot_record = 5;
constexpr uint64_t largest_record = 16 << 20;

/// A protocol buffer of numbers and one string, as all of the log's are.
struct Message {
  explicit Message(ByteView encoded) {
    for (ByteReader in(encoded); !in.rest().empty();) {
      const uint64_t tag = in.varint();
      if ((tag & 7) == 0) {
        numbers.at(std::min<size_t>(tag >> 3, numbers.size() - 1)) = in.varint();
      } else {
        bytes = in.sized();
      }
    }
  }

  std::array<uint64_t, 5> numbers{};  // By field.
  ByteView bytes;
};

/// Gives `visit` each record's type and content while it returns true. True if the file's records end cleanly.
bool read_records(const fs::path& file, const auto& visit) {
  std::ifstream log(file, std::ios::binary);
  Bytes encoded;
  // A record's length, with that of its padding in the top byte.
  for (uint64_t frame = 0; log.read(reinterpret_cast<char*>(&frame), sizeof frame);) {
    const uint64_t size = frame << 8 >> 8;
    if (size == 0 || size > largest_record) return frame == 0;
    encoded.resize(size + (frame >> 56 & 7));
    if (!log.read(reinterpret_cast<char*>(encoded.data()), std::ssize(encoded))) return false;
    const Message record(ByteView(encoded).first(size));
    if (!visit(record.numbers[1], Message(record.bytes))) return false;
  }
  return false;
}

std::set<fs::path, std::greater<>> newest_first(const fs::path& member) {
  std::set<fs::path, std::greater<>> files;
  std::error_code unreadable;
  for (const fs::path& file : fs::directory_iterator(member / "wal", unreadable)) {
    if (file.extension() == ".wal") files.insert(file);
  }
  return files;
}

bool was_stopped_at_its_first_start(const fs::path& member) {
  int records = 0;
  const auto count = [&](uint64_t, const Message&) { return ++records <= 3; };
  return read_records(member / "wal" / "0000000000000000-0000000000000000.wal", count) && records == 3;
}

}  // namespace

bool has_log(const fs::path& member) {
  // These throw if the folder cannot be read, which proves nothing.
  if (!exists(member / "wal")) return false;
  const auto is_log = [](const fs::path& file) { return file.extension() == ".wal"; };
  return std::ranges::any_of(fs::directory_iterator(member / "wal"), is_log) && !was_stopped_at_its_first_start(member);
}

std::optional<uint64_t> member_id_in(const fs::path& member) {
  std::optional<uint64_t> id;
  for (const fs::path& file : newest_first(member)) {
    read_records(file, [&](uint64_t type, const Message& content) {
      if (type == metadata_record) id = content.numbers[1];
      return !id;
    });
    if (id) break;
  }
  return id;
}

uint64_t last_index_in(const fs::path& member) {
  uint64_t last = 0;
  bool has_entries = false;
  for (const fs::path& file : newest_first(member)) {
    read_records(file, [&](uint64_t type, const Message& content) {
      if (type == entry_record) last = std::max(last, content.numbers[3]);
      if (type == snapshot_record) last = std::max(last, content.numbers[1]);
      has_entries |= type == entry_record;
      return true;
    });
    if (has_entries) break;
  }
  return last;
}

}  // namespace sojourn::etcd
