#include "results/block.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <cassert>

namespace sojourn::results {
namespace {

constexpr Format body_format{"a block's body", 1};
constexpr Format header_format{"a block's header", 1};

/// Comes first in whatever is hashed, so that nothing can pass for something of another sort.
enum class Domain : uint8_t { header, sheet, sheet_hashes, unreadable_body };

Hash sha256(Domain domain, std::initializer_list<ByteView> pieces) {
  // Fetched once: OpenSSL otherwise looks the algorithm up, under a lock, for every hash.
  static const std::unique_ptr<EVP_MD, decltype(&EVP_MD_free)> algorithm(EVP_MD_fetch(nullptr, "SHA256", nullptr),
                                                                         EVP_MD_free);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  bool worked = EVP_DigestInit_ex(context.get(), algorithm.get(), nullptr) == 1 &&
                EVP_DigestUpdate(context.get(), &domain, 1) == 1;
  for (const ByteView piece : pieces)
    worked = worked && EVP_DigestUpdate(context.get(), piece.data(), piece.size()) == 1;
  Hash hash{};
  worked = worked && EVP_DigestFinal_ex(context.get(), hash.data(), nullptr) == 1;
  assert(worked);
  return hash;
}

Hash hash_of(const Sheet& sheet) {
  return sha256(Domain::sheet, {pack(body_format, std::pair(sheet.name, sheet.outline)), sheet.bytes.view()});
}

Hash root_of(const std::vector<Hash>& hashes) {
  return sha256(Domain::sheet_hashes,
                {{reinterpret_cast<const uint8_t*>(hashes.data()), hashes.size() * sizeof(Hash)}});
}

}  // namespace

Hash hash_of(const BlockHeader& header) { return sha256(Domain::header, {pack(header_format, header)}); }

Hash hash_of_body(const SharedBytes& body) {
  const auto sheets = unpack<std::vector<Sheet>>(body_format, body);
  if (!sheets) return sha256(Domain::unreadable_body, {body.view()});
  std::vector<Hash> hashes;
  hashes.reserve(sheets->size());
  for (const Sheet& sheet : *sheets) hashes.push_back(hash_of(sheet));
  return root_of(hashes);
}

std::string to_hex(const Hash& hash) { return fmt::format("{:02x}", fmt::join(hash, "")); }

Bytes encode_body(std::span<const match::Verdict* const> verdicts) {
  Labels labels;
  std::vector<Sheet> sheets;
  for (const match::Verdict* verdict : verdicts) {
    for (const RowKind kind : {RowKind::path, RowKind::flow})
      write_sheets(*verdict, kind, &match::SegmentVerdict::settled, labels, sheets);
  }
  std::ranges::stable_sort(sheets, {}, [](const Sheet& sheet) { return sheet.name.table; });
  return body_of(sheets);
}

Bytes body_of(const std::vector<Sheet>& sheets) {
  size_t bytes = 0;
  for (const Sheet& sheet : sheets) bytes += sizeof sheet + sheet.bytes.size();
  ByteWriter out;
  out.reserve(bytes);
  out.fixed(body_format.version);
  put(out, sheets);
  return out.take();
}

Bytes encode_body(std::span<const match::Verdict> verdicts) {
  std::vector<const match::Verdict*> pointers;
  pointers.reserve(verdicts.size());
  for (const match::Verdict& verdict : verdicts) pointers.push_back(&verdict);
  return encode_body(pointers);
}

Result<std::vector<Sheet>> sheets_of(const SharedBytes& body) {
  if (body.empty()) return {};
  auto sheets = unpack<std::vector<Sheet>>(body_format, body);
  SOJOURN_TRY(sheets);
  if (!std::ranges::all_of(*sheets, is_well_formed)) return fail("{} is damaged", body_format.name);
  return sheets;
}

Result<> for_each_row(const SharedBytes& body, RowKind kind, const RowVisitor& visit) {
  const auto sheets = sheets_of(body);
  SOJOURN_TRY(sheets);
  Labels labels;
  for (const Sheet& sheet : *sheets) {
    if (sheet.name.table == table_of(kind)) SOJOURN_TRY(for_each_row(sheet, labels, visit));
  }
  return {};
}

Result<Evidence> evidence_of(const Block& block, const std::function<bool(const SheetName&)>& shown) {
  const auto sheets = sheets_of(block.body);
  SOJOURN_TRY(sheets);
  Evidence evidence{.header = block.header};
  if (std::ranges::none_of(*sheets, shown, &Sheet::name)) return evidence;
  for (const Sheet& sheet : *sheets) {
    if (shown(sheet.name)) {
      // Copied, so that a few sheets do not keep the whole body in memory.
      const ByteView bytes = sheet.bytes.view();
      evidence.sheets.emplace_back(Sheet{sheet.name, sheet.outline, Bytes(bytes.begin(), bytes.end())});
    } else {
      evidence.sheets.emplace_back(hash_of(sheet));
    }
  }
  return evidence;
}

bool is_genuine(const Evidence& evidence) {
  std::vector<Hash> hashes;
  hashes.reserve(evidence.sheets.size());
  for (const auto& item : evidence.sheets) {
    const Sheet* sheet = std::get_if<Sheet>(&item);
    hashes.push_back(sheet != nullptr ? hash_of(*sheet) : std::get<Hash>(item));
  }
  return hashes.empty() || root_of(hashes) == evidence.header.body;
}

}  // namespace sojourn::results
