#include "cluster/charter/charter_keys.h"

#include <fmt/format.h>
#include <openssl/sha.h>

namespace sojourn::cluster {
namespace {

constexpr size_t part_bytes = 1 << 20;

}  // namespace

Registry::Entries split_charter(ByteView encoded) {
  if (encoded.size() <= part_bytes) return {{charter_key, std::string(text_of(encoded))}};
  std::array<uint8_t, SHA256_DIGEST_LENGTH> hash{};
  SHA256(encoded.data(), encoded.size(), hash.data());
  const std::string prefix = fmt::format("{}/{:02x}/", charter_key, fmt::join(hash, ""));
  Registry::Entries entries{{charter_key, prefix}};
  for (size_t begin = 0; begin < encoded.size(); begin += part_bytes)
    entries[fmt::format("{}{:02}", prefix, begin / part_bytes)] = text_of(encoded).substr(begin, part_bytes);
  return entries;
}

Bytes join_charter(const Registry::Entries& entries) {
  const auto own = entries.find(charter_key);
  if (own == entries.end()) return {};
  // A zstd frame never starts with this text.
  const bool is_whole = !own->second.starts_with(charter_key);
  Bytes encoded;
  for (const auto& [key, value] : entries) {
    if (is_whole ? key == charter_key : key.starts_with(own->second))
      encoded.insert(encoded.end(), value.begin(), value.end());
  }
  return encoded;
}

}  // namespace sojourn::cluster
