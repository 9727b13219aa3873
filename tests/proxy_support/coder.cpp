#include "tests/proxy_support/coder.hpp"

#include <brotli/decode.h>
#include <brotli/encode.h>
#include <zlib.h>
#include <zstd.h>

#include <memory>

#include "base/bytes.hpp"

namespace seawall::test {
namespace {

using Buffer = std::array<std::uint8_t, 65536>;

int window_bits(std::string_view coding) {
  return coding == "gzip" ? MAX_WBITS + 16 : MAX_WBITS;
}

/// Runs deflate or inflate until it has no more to give.
int run_zlib(z_stream& stream, int (*work)(z_streamp, int), int flush, std::string_view in,
             std::string& out) {
  stream.next_in = const_cast<Bytef*>(as_bytes(in).data());
  stream.avail_in = in.size();
  int result = Z_OK;
  do {
    Buffer part;
    stream.next_out = part.data();
    stream.avail_out = part.size();
    result = work(&stream, flush);
    out += as_text({part.data(), stream.next_out});
  } while (stream.avail_out == 0 && result != Z_STREAM_END);
  return result;
}

Coder zlib_coder(std::string_view coding) {
  const std::shared_ptr<z_stream> stream(new z_stream{}, [](z_stream* ended) {
    deflateEnd(ended);
    delete ended;
  });
  deflateInit2(stream.get(), 6, Z_DEFLATED, window_bits(coding), 8, Z_DEFAULT_STRATEGY);
  return [=](std::string_view text, Flush flush) {
    std::string out;
    run_zlib(*stream, deflate, std::array{Z_NO_FLUSH, Z_SYNC_FLUSH, Z_FINISH}[static_cast<int>(flush)], text,
             out);
    return out;
  };
}

Coder brotli_coder() {
  const std::shared_ptr<BrotliEncoderState> state(BrotliEncoderCreateInstance(nullptr, nullptr, nullptr),
                                                  BrotliEncoderDestroyInstance);
  BrotliEncoderSetParameter(state.get(), BROTLI_PARAM_QUALITY, 4);
  return [=](std::string_view text, Flush flush) {
    std::string out;
    const std::uint8_t* in = as_bytes(text).data();
    size_t unread = text.size();
    do {
      Buffer part;
      std::uint8_t* next = part.data();
      size_t room = part.size();
      BrotliEncoderCompressStream(state.get(), static_cast<BrotliEncoderOperation>(flush), &unread, &in,
                                  &room, &next, nullptr);
      out += as_text({part.data(), next});
    } while (unread > 0 || BrotliEncoderHasMoreOutput(state.get()) != 0);
    return out;
  };
}

Coder zstd_coder() {
  const std::shared_ptr<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  return [=](std::string_view text, Flush flush) {
    std::string out;
    ZSTD_inBuffer in{text.data(), text.size(), 0};
    size_t left = 0;
    do {
      Buffer part;
      ZSTD_outBuffer room{part.data(), part.size(), 0};
      left = ZSTD_compressStream2(context.get(), &room, &in, static_cast<ZSTD_EndDirective>(flush));
      out += as_text({part.data(), room.pos});
    } while (in.pos < in.size || (flush != Flush::no && left > 0));
    return out;
  };
}

}  // namespace

Coder make_coder(std::string_view coding) {
  if (coding == "gzip" || coding == "deflate") return zlib_coder(coding);
  if (coding == "br") return brotli_coder();
  if (coding == "zstd") return zstd_coder();
  return [](std::string_view text, Flush) { return std::string(text); };
}

std::string coded(std::string_view coding, std::string_view text) {
  return make_coder(coding)(text, Flush::finish);
}

Decoded decoded(std::string_view coding, std::string_view bytes) {
  Decoded out;
  Buffer part;
  if (coding == "gzip" || coding == "deflate") {
    z_stream stream{};
    inflateInit2(&stream, window_bits(coding));
    out.is_whole =
        run_zlib(stream, inflate, Z_NO_FLUSH, bytes, out.text) == Z_STREAM_END && stream.avail_in == 0;
    inflateEnd(&stream);
  } else if (coding == "br") {
    BrotliDecoderState* state = BrotliDecoderCreateInstance(nullptr, nullptr, nullptr);
    const std::uint8_t* in = as_bytes(bytes).data();
    size_t unread = bytes.size();
    for (size_t room = 0; room == 0;) {
      std::uint8_t* next = part.data();
      room = part.size();
      BrotliDecoderDecompressStream(state, &unread, &in, &room, &next, nullptr);
      out.text += as_text({part.data(), next});
    }
    out.is_whole = BrotliDecoderIsFinished(state) != 0 && unread == 0;
    BrotliDecoderDestroyInstance(state);
  } else if (coding == "zstd") {
    const std::shared_ptr<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
    ZSTD_inBuffer in{bytes.data(), bytes.size(), 0};
    for (bool more = true; more;) {
      ZSTD_outBuffer room{part.data(), part.size(), 0};
      const size_t result = ZSTD_decompressStream(context.get(), &room, &in);
      out.text += as_text({part.data(), room.pos});
      out.is_whole = result == 0;
      more = ZSTD_isError(result) == 0 && (in.pos < in.size || (result != 0 && room.pos == room.size));
    }
  } else {
    out = {std::string(bytes), true};
  }
  return out;
}

}  // namespace seawall::test
