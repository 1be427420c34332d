#include "results/block.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <cassert>

#include "results/sheets/sheet_reader.h"
#include "results/sheets/sheet_writer.h"

namespace sojourn::results {
namespace {

constexpr Format body_format{"a block's body", 2};
/// A sheet's hash is over its name and outline in this form, whichever body holds it.
constexpr Format first_body_format{body_format.name, 1};
constexpr Format header_format{"a block's header", 1};

/// Comes first in whatever is hashed, so that nothing can pass for something of another sort.
enum class Domain : uint8_t { header, sheet, sheet_hashes, unreadable_body, sums };

Hash sha256(Domain domain, std::initializer_list<ByteView> pieces) {
  // Fetched once: OpenSSL otherwise looks the algorithm up, under a lock, for every hash.
  static const std::unique_ptr<EVP_MD, decltype(&EVP_MD_free)> algorithm(EVP_MD_fetch(nullptr, "SHA256", nullptr),
                                                                         EVP_MD_free);
  thread_local const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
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
  thread_local ByteWriter start;
  start.clear();
  start.fixed(first_body_format.version);
  put(start, sheet.name);
  put(start, sheet.outline);
  return sha256(Domain::sheet, {start.view(), sheet.bytes.view()});
}

Hash root_of(const std::vector<Hash>& hashes) {
  return sha256(Domain::sheet_hashes,
                {{reinterpret_cast<const uint8_t*>(hashes.data()), hashes.size() * sizeof(Hash)}});
}

using SiteNumbers = boost::unordered_flat_map<std::string_view, size_t, std::hash<std::string_view>>;

/// A site's name is spelt out where it first appears, and is its number from then on.
void write_site(ByteWriter& out, std::string_view site, SiteNumbers& known) {
  const auto [found, is_new] = known.try_emplace(site, known.size());
  out.varint(found->second);
  if (is_new) out.sized(bytes_of(site));
}

std::string_view read_site(ByteReader& in, std::vector<std::string_view>& known) {
  constexpr size_t longest_name = 1024;
  const uint64_t number = in.varint();
  if (number == known.size()) known.push_back(text_of(in.sized()));
  if (number < known.size() && known[number].size() <= longest_name) return known[number];
  in.reject();
  return {};
}

Result<std::vector<Sheet>> decode_body(const SharedBytes& body) {
  if (body.empty() || body.view().front() == first_body_format.version)
    return unpack<std::vector<Sheet>>(first_body_format, body);
  ByteReader in(body);
  if (in.fixed<uint8_t>() != body_format.version)
    return fail("{} is damaged, or from a later release", body_format.name);
  std::vector<Sheet> sheets;
  std::vector<std::string_view> sites;
  Outline outline;
  Second time = 0;
  const size_t count = in.count();
  sheets.reserve(std::min<size_t>(count, 1024));
  while (sheets.size() < count && !in.failed()) {
    Sheet& sheet = sheets.emplace_back();
    const uint64_t start = in.varint();
    sheet.name = {time = tamed(time + tamed(unzigzag(start / 4))), std::string(read_site(in, sites)),
                  std::string(read_site(in, sites)), static_cast<Table>(start % 4)};
    if (sheet.name.table == Table::flows) {
      read_outline(in, outline);
      sheet.outline = outline;
    }
    sheet.bytes = in.shared();
  }
  if (in.failed() || !in.rest().empty()) return fail("{} is damaged or cut short", body_format.name);
  return sheets;
}

}  // namespace

Hash hash_of(const BlockHeader& header) { return sha256(Domain::header, {pack(header_format, header)}); }

Hash hash_of_body(const SharedBytes& body) {
  const auto sheets = decode_body(body);
  if (!sheets) return sha256(Domain::unreadable_body, {body.view()});
  std::vector<Hash> hashes;
  hashes.reserve(sheets->size());
  for (const Sheet& sheet : *sheets) hashes.push_back(hash_of(sheet));
  return root_of(hashes);
}

Hash hash_of_sums(ByteView sums) { return sha256(Domain::sums, {sums}); }

std::string to_hex(const Hash& hash) { return fmt::format("{:02x}", fmt::join(hash, "")); }

Bytes encode_body(std::span<const match::Verdict* const> verdicts, Level level) {
  Labels labels;
  std::vector<Sheet> sheets;
  SheetWriter writer(labels, sheets, level);
  for (const match::Verdict* verdict : verdicts) {
    for (const RowKind kind : {RowKind::path, RowKind::flow})
      write_sheets(*verdict, kind, &match::SegmentVerdict::settled, writer);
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
  out.varint(sheets.size());
  SiteNumbers sites;
  Outline outline;
  for (Second time = 0; const Sheet& sheet : sheets) {
    const SheetName& name = sheet.name;
    out.varint(zigzag(name.time - std::exchange(time, name.time)) * 4 + static_cast<unsigned>(name.table));
    write_site(out, name.src_site, sites);
    write_site(out, name.dst_site, sites);
    if (sheet.outline) write_outline(out, std::exchange(outline, *sheet.outline), *sheet.outline);
    out.sized(sheet.bytes.view());
  }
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
  auto sheets = decode_body(body);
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
