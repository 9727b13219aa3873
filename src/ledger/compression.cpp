#include "ledger/compression.hpp"

#include <zstd.h>

#include <memory>

#include "ledger/request.hpp"

namespace seawall::ledger {
namespace {

/// It leaves out entropy coding, which on short answers takes half the time and saves a tenth.
constexpr int kLevel = -1;
/// A busy shard finds the tables cold. Larger ones cost it a third more time, and save little.
constexpr int kHashLog = 10;
/// Shorter than an answer's usual head.
constexpr size_t kMinBytes = 64;

/// Stored answers refer to it, so it must never change.
constexpr std::string_view kDictionary =
    R"("error":{"code":"message":"reason":"type":"object":"reference":"description":"metadata":{"status":"pending",)"
    R"("succeeded","failed","authorized","captured":true,"refunded":false,"livemode":"created_at":"updated_at":)"
    R"("created":"amount":"value":"currency":"balance":"transaction_id":"payment_method":"payment_id":"order_id":)"
    R"("customer":"merchant":"account":"card":{"brand":"last4":"exp_month":"exp_year":"billing_address":{"name":)"
    R"("email":"phone":"line1":"city":"state":"postal_code":"country":"url":"https://":null,"data":[{"id":")"
    "HTTP/1.1 201 Created\r\nLocation: \r\nServer: \r\nVary: Accept-Encoding, Origin\r\nSet-Cookie: \r\n"
    "Access-Control-Allow-Origin: *\r\nX-Content-Type-Options: nosniff\r\nX-Request-Id: \r\nIdempotency-Key: "
    "\r\nStrict-Transport-Security: max-age=31536000; includeSubDomains\r\nCache-Control: no-cache, "
    "no-store\r\n"
    "HTTP/1.1 200 OK\r\nDate:  GMT\r\nContent-Type: application/json; charset=utf-8\r\nContent-Length: ";

using Compressor = std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>;

Compressor make_compressor() {
  Compressor context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, kHashLog);
  ZSTD_CCtx_loadDictionary(context.get(), kDictionary.data(), kDictionary.size());
  return context;
}

}  // namespace

std::optional<std::string> compress_answer(std::string_view answer) {
  thread_local const Compressor context = make_compressor();
  if (answer.size() < kMinBytes || answer.size() > kMaxAnswerBytes) return std::nullopt;
  std::string compressed(answer.size() - 1, '\0');
  const size_t size =
      ZSTD_compress2(context.get(), compressed.data(), compressed.size(), answer.data(), answer.size());
  if (ZSTD_isError(size) != 0) return std::nullopt;
  compressed.resize(size);
  return compressed;
}

std::optional<std::string> expand_answer(std::string_view compressed) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const std::uint64_t size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size > kMaxAnswerBytes) return std::nullopt;
  std::string answer(size, '\0');
  const size_t written = ZSTD_decompress_usingDict(context.get(), answer.data(), size, compressed.data(),
                                                   compressed.size(), kDictionary.data(), kDictionary.size());
  return written == size ? std::optional(std::move(answer)) : std::nullopt;
}

}  // namespace seawall::ledger
