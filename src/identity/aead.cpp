#include "identity/aead.hpp"

#define LINUX                  // the header aligns its keys only then
#define NO_COMPAT_IMB_API_053  // leaves out macros with common names
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <cassert>
#include <cstring>

#include "base/error.hpp"

namespace seawall::identity {
namespace {

/// Only its table of functions is used, so threads can share it.
const IMB_MGR& library() {
  static const IMB_MGR* const manager = [] {
    Aead::check_processor();
    IMB_MGR* made = alloc_mb_mgr(0);
    if (made == nullptr) throw std::bad_alloc();
    init_mb_mgr_auto(made, nullptr);
    return made;
  }();
  return *manager;
}

}  // namespace

void Aead::check_processor() {
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") ||
      !__builtin_cpu_supports("sse4.2"))
    throw Error(
        "this processor lacks AES-NI, PCLMULQDQ or SSE4.2. Give a virtual machine its host's CPU model");
}

Aead::Aead(Algorithm algorithm, const Key& key) : algorithm_(algorithm) {
  static_assert(sizeof(gcm_key_data) <= sizeof schedule_ && alignof(gcm_key_data) <= alignof(Aead));
  if (algorithm == Algorithm::chacha20_poly1305) {
    std::ranges::copy(key, schedule_.begin());
  } else {
    const auto expand = algorithm == Algorithm::aes_128_gcm ? library().gcm128_pre : library().gcm256_pre;
    expand(key.data(), new (schedule_.data()) gcm_key_data);
  }
}

Aead::~Aead() {
  explicit_bzero(schedule_.data(), schedule_.size());
}

void Aead::run(bool encrypts, const Nonce& nonce, ByteView header, ByteView text, std::uint8_t* into,
               std::uint8_t* tag) const {
  const IMB_MGR& calls = library();
  if (algorithm_ == Algorithm::chacha20_poly1305) {
    chacha20_poly1305_context_data context;
    const auto update = encrypts ? calls.chacha20_poly1305_enc_update : calls.chacha20_poly1305_dec_update;
    calls.chacha20_poly1305_init(schedule_.data(), &context, nonce.data(), header.data(), header.size());
    update(schedule_.data(), &context, into, text.data(), text.size());
    return calls.chacha20_poly1305_finalize(&context, tag, kTagBytes);
  }
  const bool is_short = algorithm_ == Algorithm::aes_128_gcm;
  const auto encrypt = is_short ? calls.gcm128_enc : calls.gcm256_enc;
  const auto decrypt = is_short ? calls.gcm128_dec : calls.gcm256_dec;
  gcm_context_data context;
  (encrypts ? encrypt : decrypt)(reinterpret_cast<const gcm_key_data*>(schedule_.data()), &context, into,
                                 text.data(), text.size(), nonce.data(), header.data(), header.size(), tag,
                                 kTagBytes);
}

void Aead::seal(const Nonce& nonce, ByteView header, std::span<std::uint8_t> body) const {
  assert(body.size() >= kTagBytes);
  run(true, nonce, header, body.first(body.size() - kTagBytes), body.data(), body.last(kTagBytes).data());
}

bool Aead::open(const Nonce& nonce, ByteView header, ByteView sealed, std::uint8_t* into) const {
  if (sealed.size() < kTagBytes) return false;
  const ByteView theirs = sealed.last(kTagBytes);
  // The library writes no tag if it dislikes an argument, and that must not pass for a match.
  std::array<std::uint8_t, kTagBytes> ours{static_cast<std::uint8_t>(~theirs[0])};
  run(false, nonce, header, sealed.first(sealed.size() - kTagBytes), into, ours.data());
  return CRYPTO_memcmp(ours.data(), theirs.data(), kTagBytes) == 0;
}

}  // namespace seawall::identity
