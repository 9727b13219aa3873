#include "ledger/keys/keyring.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include "base/error.hpp"
#include "base/random.hpp"
#include "config/clients.hpp"
#include "identity/secret_file.hpp"
#include "ledger/compression.hpp"
#include "ledger/wire.hpp"

namespace seawall::ledger {
namespace {

// A binding has keyed hashes of these lengths, and then a byte that is 1 if the key has an account. In the
// first release the content's hash was the same, and was followed by one of 16 bytes.
constexpr size_t kContentBytes = 16;
constexpr size_t kHostBytes = 4;
constexpr size_t kCredentialBytes = 12;  // it covers the host too
constexpr size_t kBindingBytes = kContentBytes + kHostBytes + kCredentialBytes + 1;
constexpr size_t kTagBytes = crypto_aead_xchacha20poly1305_ietf_ABYTES;

// A note is the low bytes of the nonce's counter, and then, encrypted, this and the three texts. The key is
// the rest of its nonce. 0.3.0 put a NUL and more text after the account, which is ignored.
struct NoteHead {
  std::uint32_t unix_s;
  std::uint16_t service_bytes;
  std::uint16_t key_bytes;
};
constexpr size_t kNoteCounterBytes = 8;
constexpr size_t kNoteAccountBytes = 512;

std::uint8_t* writable(std::string& text) {
  return reinterpret_cast<std::uint8_t*>(text.data());
}

/// Only the tag shows that an answer is compressed, so those of the first release open as they are.
std::string context_of(const Key& key, std::string_view binding, bool is_compressed) {
  return std::string(as_text(key)).append(binding).append(is_compressed ? "zstd" : "");
}

}  // namespace

Keyring::Keyring(const Secret& secret) : secret_(secret) {
  if (sodium_init() < 0) throw Error("cannot initialise libsodium");
  crypto_kdf_derive_from_key(hash_secret_.data(), hash_secret_.size(), 1, "swledger", secret.data());
  crypto_kdf_derive_from_key(answer_secret_.data(), answer_secret_.size(), 2, "swledger", secret.data());
  crypto_kdf_derive_from_key(note_secret_.data(), note_secret_.size(), 3, "swledger", secret.data());
  fill_secret(nonce_);
}

Keyring Keyring::load(const Path& file) {
  Secret secret;
  identity::read_secret(file, secret);
  return Keyring(secret);
}

Keyring::Digest Keyring::hash(std::initializer_list<std::string_view> parts) const {
  Digest digest;
  crypto_generichash_state state;
  crypto_generichash_init(&state, hash_secret_.data(), hash_secret_.size(), digest.size());
  for (const std::string_view part : parts) {
    const std::uint64_t size = htole64(part.size());  // so that no two lists of parts give the same bytes
    crypto_generichash_update(&state, reinterpret_cast<const std::uint8_t*>(&size), sizeof size);
    crypto_generichash_update(&state, as_bytes(part).data(), part.size());
  }
  crypto_generichash_final(&state, digest.data(), digest.size());
  return digest;
}

std::uint64_t Keyring::fingerprint() const {
  return stable_hash(as_text(hash({"fingerprint"})));
}

Key Keyring::key_of(const KeyedRequest& request) const {
  return hash({"key", request.service, request.account, request.key});
}

Key Keyring::key_after_redirect(const Key& key) const {
  return hash({"redirect", as_text(key)});
}

Key Keyring::way_back_from(const Key& key) const {
  return hash({"way back", as_text(key)});
}

Key Keyring::footprint_of(std::string_view binding) const {
  return hash({"footprint", binding.substr(0, kContentBytes)});
}

// The key is part of each hash, so equal bodies or credentials under different keys do not look alike.
std::string Keyring::binding_of(const KeyedRequest& request) const {
  const Digest content = hash({"content", request.key, request.method, request.target, request.body});
  const Digest host = hash({"host", request.key, request.host});
  const Digest credential = hash({"credential", request.key, request.host, request.credential});
  std::string binding;
  binding.reserve(kBindingBytes);
  binding.append(as_text(content))
      .append(as_text(host), 0, kHostBytes)
      .append(as_text(credential), 0, kCredentialBytes);
  binding.push_back(request.account.empty() ? 0 : 1);
  return binding;
}

bool Keyring::same_content(std::string_view binding, std::string_view other) {
  const bool have_hosts = covers_all_fields(binding) && covers_all_fields(other);
  const size_t size = kContentBytes + (have_hosts ? kHostBytes : 0);
  return binding.substr(0, size) == other.substr(0, size);
}

bool Keyring::same_host(std::string_view binding, std::string_view other) {
  return binding.substr(kContentBytes, kHostBytes) == other.substr(kContentBytes, kHostBytes);
}

bool Keyring::are_unrelated(std::string_view binding, std::string_view other) {
  return !same_host(binding, other) && binding.substr(0, kContentBytes) != other.substr(0, kContentBytes);
}

bool Keyring::same_credential(std::string_view binding, std::string_view other) {
  constexpr size_t kStart = kContentBytes + kHostBytes;
  return covers_all_fields(binding) && covers_all_fields(other) &&
         binding.substr(kStart, kCredentialBytes) == other.substr(kStart, kCredentialBytes);
}

bool Keyring::has_account(std::string_view binding) {
  return covers_all_fields(binding) && binding.back() == 1;
}

bool Keyring::covers_all_fields(std::string_view binding) {
  return binding.size() == kBindingBytes;
}

// A binding's last byte depends on the scope. The first release had one scope, and its bindings lack the
// account.
std::string Keyring::request_of(const Key& key, std::string_view binding) {
  return std::string(covers_all_fields(binding) ? binding.substr(0, kBindingBytes - 1) : as_text(key));
}

std::string Keyring::seal(const Key& key, std::string_view binding, std::string_view answer) {
  sodium_increment(nonce_.data(), nonce_.size());
  const std::optional<std::string> compressed = compress_answer(answer);
  if (compressed) answer = *compressed;
  const std::string context = context_of(key, binding, compressed.has_value());
  std::string sealed(nonce_.size() + answer.size() + kTagBytes, '\0');
  std::ranges::copy(nonce_, sealed.begin());
  crypto_aead_xchacha20poly1305_ietf_encrypt(writable(sealed) + nonce_.size(), nullptr,
                                             as_bytes(answer).data(), answer.size(), as_bytes(context).data(),
                                             context.size(), nullptr, nonce_.data(), answer_secret_.data());
  return sealed;
}

std::optional<std::string> Keyring::open(const Key& key, std::string_view binding,
                                         std::string_view sealed) const {
  if (sealed.size() < nonce_.size() + kTagBytes) return std::nullopt;
  const ByteView cipher = as_bytes(sealed).subspan(nonce_.size());
  std::string answer(cipher.size() - kTagBytes, '\0');
  const auto opens = [&](bool is_compressed) {
    const std::string context = context_of(key, binding, is_compressed);
    return crypto_aead_xchacha20poly1305_ietf_decrypt(writable(answer), nullptr, nullptr, cipher.data(),
                                                      cipher.size(), as_bytes(context).data(), context.size(),
                                                      as_bytes(sealed).data(), answer_secret_.data()) == 0;
  };
  if (opens(true)) return expand_answer(answer);
  return opens(false) ? std::optional(std::move(answer)) : std::nullopt;
}

std::string Keyring::seal_note(const Key& key, const KeyedRequest& request, std::uint32_t unix_s) {
  sodium_increment(nonce_.data(), nonce_.size());
  auto nonce = nonce_;
  std::ranges::copy(key, nonce.begin() + kNoteCounterBytes);
  const std::string_view account = request.account.substr(0, kNoteAccountBytes);
  std::string note;
  note.reserve(kNoteCounterBytes + sizeof(NoteHead) + request.service.size() + request.key.size() +
               account.size() + kTagBytes);
  note.append(as_text(nonce), 0, kNoteCounterBytes);
  put(note, NoteHead{unix_s, static_cast<std::uint16_t>(request.service.size()),
                     static_cast<std::uint16_t>(request.key.size())});
  note.append(request.service).append(request.key).append(account);
  note.append(kTagBytes, '\0');
  std::uint8_t* text = writable(note) + kNoteCounterBytes;
  crypto_aead_xchacha20poly1305_ietf_encrypt(text, nullptr, text, note.size() - kNoteCounterBytes - kTagBytes,
                                             nullptr, 0, nullptr, nonce.data(), note_secret_.data());
  return note;
}

std::optional<Keyring::Note> Keyring::open_note(const Key& key, std::string_view sealed) const {
  if (sealed.size() < kNoteCounterBytes + sizeof(NoteHead) + kTagBytes) return std::nullopt;
  const std::string nonce = std::string(sealed.substr(0, kNoteCounterBytes)).append(as_text(key));
  const ByteView cipher = as_bytes(sealed).subspan(kNoteCounterBytes);
  std::string plain(cipher.size() - kTagBytes, '\0');
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(writable(plain), nullptr, nullptr, cipher.data(),
                                                 cipher.size(), nullptr, 0, as_bytes(nonce).data(),
                                                 note_secret_.data()) != 0)
    return std::nullopt;
  std::string_view texts = plain;
  const NoteHead head = *take<NoteHead>(texts);
  const auto next = [&](size_t size) {
    return std::string(std::exchange(texts, texts.substr(std::min(size, texts.size()))).substr(0, size));
  };
  Note note{.unix_s = head.unix_s, .service = next(head.service_bytes), .key = next(head.key_bytes)};
  note.account = next(texts.find('\0'));
  return note;
}

}  // namespace seawall::ledger
