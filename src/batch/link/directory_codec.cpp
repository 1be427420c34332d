#include "batch/link/directory_codec.h"

#define XXH_INLINE_ALL
#include <xxhash.h>
#include <zstd.h>

#include "batch/link/messages.h"

namespace sojourn::batch {

uint64_t digest_of_text(std::string_view network_file) { return XXH3_64bits(network_file.data(), network_file.size()); }

Bytes encode_directory(const Directory& directory, std::string_view base, Level level) {
  const Bytes plain = pack(link_format, directory, level);
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), &ZSTD_freeCCtx);
  // The usual window is shorter than a large file.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size());
  Bytes packed(ZSTD_compressBound(plain.size()));
  packed.resize(ZSTD_compress2(context.get(), packed.data(), packed.size(), plain.data(), plain.size()));
  return packed;
}

Result<Directory> decode_directory(ByteView bytes, std::string_view base, Level newest) {
  const auto size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > largest_directory_bytes) return fail("its directory is damaged, or too long");
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), &ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  Bytes plain(size);
  if (ZSTD_decompressDCtx(context.get(), plain.data(), size, bytes.data(), bytes.size()) != size)
    return fail("its directory is damaged");
  return unpack<Directory>(link_format, plain, newest);
}

}  // namespace sojourn::batch
