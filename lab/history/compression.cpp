#include "lab/history/compression.hpp"

#include <zstd.h>

#include <memory>

#include "base/error.hpp"

namespace seawall::lab::history {

std::string compress(std::string_view bytes) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(bytes.size()), 0);
  const size_t size = ZSTD_compress2(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size());
  if (ZSTD_isError(size) != 0) throw Error("cannot compress the history: {}", ZSTD_getErrorName(size));
  frame.resize(size);
  return frame;
}

std::string decompress(std::string_view frame) {
  constexpr size_t kMostBytes = size_t{1} << 30;
  const size_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMostBytes) throw InputError("its bytes are not compressed records");
  std::string bytes(size, 0);
  if (ZSTD_decompress(bytes.data(), size, frame.data(), frame.size()) != size)
    throw InputError("its bytes do not match their checksum");
  return bytes;
}

}  // namespace seawall::lab::history
