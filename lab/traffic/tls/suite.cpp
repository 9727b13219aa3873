#include "lab/traffic/tls/suite.hpp"

#include <openssl/core_names.h>

#include <algorithm>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace seawall::lab::traffic::tls {
namespace {

constexpr size_t kTagBytes = 16;
constexpr size_t kMostContentBytes = 16384;

std::uint8_t* writable(std::string& text, size_t offset = 0) {
  return reinterpret_cast<std::uint8_t*>(text.data()) + offset;
}

}  // namespace

Suite::Suite(std::uint16_t code, const char* cipher, const char* hash_name)
    : code_(code),
      hash_(EVP_MD_fetch(nullptr, hash_name, nullptr), EVP_MD_free),
      hmac_(EVP_MAC_CTX_new(Owned<EVP_MAC>(EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free).get()),
            EVP_MAC_CTX_free),
      cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  std::string name = hash_name;
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, name.data(), 0),
                              OSSL_PARAM_construct_end()};
  if (EVP_MAC_CTX_set_params(hmac_.get(), parameters.data()) != 1 ||
      EVP_CipherInit_ex(cipher_.get(), EVP_get_cipherbyname(cipher), nullptr, nullptr, nullptr, 1) != 1) {
    throw Error("OpenSSL lacks {} or {}", cipher, hash_name);
  }
  key_bytes_ = EVP_CIPHER_CTX_get_key_length(cipher_.get());
  empty_hash_ = hash("");
  zeros_.resize(empty_hash_.size());
  handshake_salt_ = expand(hmac(zeros_, zeros_), "derived", empty_hash_);
}

std::string Suite::hash(std::string_view bytes) const {
  std::string digest(EVP_MD_get_size(hash_.get()), '\0');
  EVP_Digest(bytes.data(), bytes.size(), writable(digest), nullptr, hash_.get(), nullptr);
  return digest;
}

std::string Suite::hmac(std::string_view key, std::string_view bytes) {
  std::string tag = zeros_;
  size_t written = 0;
  EVP_MAC_init(hmac_.get(), as_bytes(key).data(), key.size(), nullptr);
  EVP_MAC_update(hmac_.get(), as_bytes(bytes).data(), bytes.size());
  EVP_MAC_final(hmac_.get(), writable(tag), &written, tag.size());
  return tag;
}

std::string Suite::handshake_secret(std::string_view shared) {
  return hmac(handshake_salt_, shared);
}

std::string Suite::master_secret(std::string_view handshake_secret) {
  return hmac(expand(handshake_secret, "derived", empty_hash_), zeros_);
}

std::string Suite::expand(std::string_view secret, std::string_view label, std::string_view context,
                          size_t bytes) {
  constexpr std::string_view kPrefix = "tls13 ";
  if (bytes == 0) bytes = zeros_.size();
  std::string info{'\0', static_cast<char>(bytes), static_cast<char>(kPrefix.size() + label.size())};
  info.append(kPrefix)
      .append(label)
      .append(1, static_cast<char>(context.size()))
      .append(context)
      .append(1, '\1');
  return hmac(secret, info).substr(0, bytes);
}

RecordKeys Suite::record_keys(std::string_view traffic_secret) {
  RecordKeys keys;
  std::ranges::copy(expand(traffic_secret, "key", "", key_bytes_), keys.key.begin());
  std::ranges::copy(expand(traffic_secret, "iv", "", keys.iv.size()), keys.iv.begin());
  return keys;
}

std::string Suite::finished(std::string_view traffic_secret, std::string_view transcript) {
  return hmac(expand(traffic_secret, "finished", ""), hash(transcript));
}

void Suite::begin_record(RecordKeys& keys, std::string_view header, bool encrypting) {
  auto nonce = keys.iv;
  for (size_t byte = 0; byte < sizeof keys.sequence; ++byte)
    nonce[nonce.size() - 1 - byte] ^= keys.sequence >> (8 * byte);
  ++keys.sequence;
  int written = 0;
  EVP_CipherInit_ex(cipher_.get(), nullptr, nullptr, keys.key.data(), nonce.data(), encrypting ? 1 : 0);
  EVP_CipherUpdate(cipher_.get(), nullptr, &written, as_bytes(header).data(), kRecordHeaderBytes);
}

void Suite::seal(RecordKeys& keys, Content type, std::string_view bytes, std::string& out) {
  while (!bytes.empty()) {
    const std::string_view content = bytes.substr(0, kMostContentBytes);
    bytes.remove_prefix(content.size());
    const size_t length = content.size() + 1 + kTagBytes;
    const size_t start = out.size();
    out.reserve(start + kRecordHeaderBytes + length);
    out.append({static_cast<char>(Content::application_data), 3, 3, static_cast<char>(length >> 8),
                static_cast<char>(length)});
    out.append(content).append(1, static_cast<char>(type)).append(kTagBytes, '\0');

    begin_record(keys, std::string_view(out).substr(start), true);
    std::uint8_t* const inner = writable(out, start + kRecordHeaderBytes);
    std::uint8_t* const tag = inner + length - kTagBytes;
    int written = 0;
    EVP_CipherUpdate(cipher_.get(), inner, &written, inner, static_cast<int>(tag - inner));
    EVP_CipherFinal_ex(cipher_.get(), tag, &written);
    EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag);
  }
}

std::optional<Content> Suite::open(RecordKeys& keys, std::string_view record, std::string& out) {
  if (record.size() <= kRecordHeaderBytes + kTagBytes) return std::nullopt;
  const size_t start = out.size();
  out.append(record.substr(kRecordHeaderBytes));

  begin_record(keys, record, false);
  std::uint8_t* const inner = writable(out, start);
  std::uint8_t* const tag = writable(out, out.size() - kTagBytes);
  int written = 0;
  EVP_CipherUpdate(cipher_.get(), inner, &written, inner, static_cast<int>(tag - inner));
  EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag);
  const bool authentic = EVP_CipherFinal_ex(cipher_.get(), tag, &written) == 1;

  // The type comes last, before any padding.
  const size_t type = std::string_view(out).substr(start, tag - inner).find_last_not_of('\0');
  const std::optional content = authentic && type != std::string::npos
                                    ? std::optional(static_cast<Content>(inner[type]))
                                    : std::nullopt;
  out.resize(content ? start + type : start);
  return content;
}

}  // namespace seawall::lab::traffic::tls
