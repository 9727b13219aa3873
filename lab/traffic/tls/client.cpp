#include "lab/traffic/tls/client.hpp"

#include <sodium/core.h>
#include <sodium/crypto_scalarmult.h>

#include <algorithm>

#include "base/bytes.hpp"
#include "lab/traffic/tls/fields.hpp"

namespace seawall::lab::traffic::tls {
namespace {

using namespace std::string_view_literals;

enum class Message : std::uint8_t {
  client_hello = 1,
  server_hello = 2,
  encrypted_extensions = 8,
  certificate = 11,
  certificate_verify = 15,
  finished = 20,
};
constexpr std::array kFromServer{Message::server_hello, Message::encrypted_extensions, Message::certificate,
                                 Message::certificate_verify, Message::finished};

enum class Extension : std::uint8_t {
  server_name = 0,
  supported_groups = 10,
  signature_algorithms = 13,
  application_protocols = 16,
  supported_versions = 43,
  psk_key_exchange_modes = 45,
  key_share = 51,
};

constexpr std::string_view kLegacyVersion = "\3\3";
constexpr std::string_view kX25519 = "\0\x1d"sv;
constexpr size_t kFirstOlderSuite = 0xc023;
constexpr size_t kOlderSuites = 16;
constexpr size_t kRandomBytes = 32;
constexpr size_t kMessageHeaderBytes = 4;
constexpr size_t kMostRecordBytes = 16384 + 256;

std::string extension(Extension type, std::string_view body) {
  return number(static_cast<size_t>(type), 2) + prefixed(body, 2);
}

std::string message(Message type, std::string_view body) {
  return static_cast<char>(type) + prefixed(body, 3);
}

std::string plain_record(Content type, std::string_view body) {
  return (static_cast<char>(type) + std::string(kLegacyVersion)) + prefixed(body, 2);
}

}  // namespace

Context::Context(const std::string& ca_file, const std::string& server_name) : trust_(ca_file, server_name) {
  if (sodium_init() < 0) throw Error("cannot start libsodium");
  // In the order in which OpenSSL offers them.
  suites_.emplace_back(0x1302, "aes-256-gcm", "SHA384");
  suites_.emplace_back(0x1303, "chacha20-poly1305", "SHA256");
  suites_.emplace_back(0x1301, "aes-128-gcm", "SHA256");
  for (const Suite& suite : suites_) suite_codes_ += number(suite.code(), 2);

  fill_secret(private_key_);
  std::array<std::uint8_t, crypto_scalarmult_BYTES> share{};
  crypto_scalarmult_base(share.data(), private_key_.data());
  extensions_ =
      extension(Extension::server_name, prefixed('\0' + prefixed(server_name, 2), 2)) +
      extension(Extension::supported_groups, prefixed(kX25519, 2)) +
      extension(Extension::signature_algorithms, prefixed(kSignatureSchemes, 2)) +
      extension(Extension::supported_versions, prefixed("\3\4", 1)) +
      extension(Extension::psk_key_exchange_modes, prefixed("\1", 1)) +
      extension(Extension::key_share, prefixed(std::string(kX25519) + prefixed(as_text(share), 2), 2));
}

struct Client::Handshake {
  std::string transcript;
  std::string unparsed;
  size_t messages_read = 0;
  std::string secret;
  std::string client_secret;
  std::string server_secret;
  EVP_PKEY* server_key = nullptr;
};

Client::Client(Context& context, std::string& out, std::uint64_t variant, bool offers_http2)
    : context_(context), handshake_(std::make_unique<Handshake>()) {
  const auto random_bytes = [&] {
    std::string bytes;
    while (bytes.size() < kRandomBytes) bytes += number(context.random_(), 8);
    return bytes;
  };
  std::string codes = context.suite_codes_;
  for (size_t bit = 0; bit < kOlderSuites; ++bit) {
    if ((variant >> bit & 1) != 0) codes += number(kFirstOlderSuite + bit, 2);
  }
  std::string extensions = context.extensions_;
  if (offers_http2) extensions += extension(Extension::application_protocols, prefixed(prefixed("h2", 1), 2));
  handshake_->transcript = message(
      Message::client_hello, std::string(kLegacyVersion) + random_bytes() + prefixed(random_bytes(), 1) +
                                 prefixed(codes, 2) + prefixed("\0"sv, 1) + prefixed(extensions, 2));
  out += plain_record(Content::handshake, handshake_->transcript);
}

Client::~Client() = default;

void Client::receive(std::string_view bytes, std::string& data, std::string& out) {
  std::string joined;
  if (!partial_record_.empty()) {
    joined.swap(partial_record_);
    bytes = joined.append(bytes);
  }
  while (bytes.size() >= kRecordHeaderBytes && !peer_closed_) {
    std::string_view length = bytes.substr(3);
    const size_t record_bytes = kRecordHeaderBytes + take_number(length, 2);
    if (bytes.substr(1, 2) != kLegacyVersion || record_bytes > kRecordHeaderBytes + kMostRecordBytes)
      throw Error("not a TLS record");
    if (bytes.size() < record_bytes) break;
    on_record(take_bytes(bytes, record_bytes), data, out);
  }
  partial_record_ = bytes;
}

void Client::on_record(std::string_view record, std::string& data, std::string& out) {
  const size_t start = data.size();
  std::optional type = static_cast<Content>(record[0]);
  if (type == Content::change_cipher_spec && handshake_) return;
  if (suite_ == nullptr) {
    data.append(record.substr(kRecordHeaderBytes));
  } else {
    type = suite_->open(reading_, record, data);
    if (!type) throw Error("decryption failed or bad record mac");
  }
  if (type == Content::application_data && !handshake_) return;

  const std::string content = data.substr(start);
  data.resize(start);
  if (type == Content::alert && content.size() == 2) {
    if (content[1] != 0) throw Error("the server sent alert {}", static_cast<int>(content[1]));
    peer_closed_ = true;
  } else if (type != Content::handshake) {
    throw Error("an unexpected TLS record");
  } else if (handshake_) {  // later ones are session tickets
    on_handshake_bytes(content, out);
  }
}

void Client::on_handshake_bytes(std::string_view bytes, std::string& out) {
  Handshake& state = *handshake_;
  state.unparsed += bytes;
  while (state.unparsed.size() >= kMessageHeaderBytes) {
    std::string_view rest = state.unparsed;
    const auto type = static_cast<Message>(take_number(rest, 1));
    const size_t length = take_number(rest, 3);
    if (type != kFromServer[state.messages_read])
      throw Error("an unexpected handshake message, of type {}", static_cast<int>(type));
    if (rest.size() < length) return;
    ++state.messages_read;

    // These are over what came before the message, and the keys over all up to its end.
    const std::string_view body = rest.substr(0, length);
    if (type == Message::certificate) state.server_key = &context_.trust_.key_of(body);
    if (type == Message::certificate_verify)
      Trust::check_signature(*state.server_key, body, suite_->hash(state.transcript));
    if (type == Message::finished && body != suite_->finished(state.server_secret, state.transcript))
      throw Error("the server's Finished is wrong");
    state.transcript.append(state.unparsed, 0, kMessageHeaderBytes + length);
    if (type == Message::server_hello) on_server_hello(body);
    if (type == Message::finished) return finish_handshake(out);
    state.unparsed.erase(0, kMessageHeaderBytes + length);
  }
}

void Client::on_server_hello(std::string_view body) {
  take_bytes(body, kLegacyVersion.size() + kRandomBytes);
  take_prefixed(body, 1);  // the session's id
  const auto suite = std::ranges::find(context_.suites_, take_number(body, 2), &Suite::code);
  take_bytes(body, 1);  // compression
  std::string_view share;
  for (body = take_prefixed(body, 2); !body.empty();) {
    const size_t type = take_number(body, 2);
    const std::string_view value = take_prefixed(body, 2);
    if (type == static_cast<size_t>(Extension::key_share)) share = value;
  }
  std::array<std::uint8_t, crypto_scalarmult_BYTES> shared{};
  if (suite == context_.suites_.end() || !share.starts_with(kX25519) || share.size() != 4 + shared.size() ||
      crypto_scalarmult(shared.data(), context_.private_key_.data(),
                        as_bytes(share).last(shared.size()).data()) != 0) {
    throw Error("the server did not choose TLS 1.3 with X25519");
  }

  Handshake& state = *handshake_;
  suite_ = &*suite;
  const std::string hash = suite_->hash(state.transcript);
  state.secret = suite_->handshake_secret(as_text(shared));
  state.client_secret = suite_->expand(state.secret, "c hs traffic", hash);
  state.server_secret = suite_->expand(state.secret, "s hs traffic", hash);
  writing_ = suite_->record_keys(state.client_secret);
  reading_ = suite_->record_keys(state.server_secret);
}

void Client::finish_handshake(std::string& out) {
  const std::unique_ptr<Handshake> state = std::move(handshake_);
  out += plain_record(Content::change_cipher_spec, "\1");
  suite_->seal(writing_, Content::handshake,
               message(Message::finished, suite_->finished(state->client_secret, state->transcript)), out);
  const std::string master = suite_->master_secret(state->secret);
  const std::string hash = suite_->hash(state->transcript);
  writing_ = suite_->record_keys(suite_->expand(master, "c ap traffic", hash));
  reading_ = suite_->record_keys(suite_->expand(master, "s ap traffic", hash));
}

void Client::send(std::string_view data, std::string& out) {
  suite_->seal(writing_, Content::application_data, data, out);
}

void Client::close(std::string& out) {
  constexpr std::string_view kCloseNotify = "\1\0"sv;
  suite_->seal(writing_, Content::alert, kCloseNotify, out);
}

}  // namespace seawall::lab::traffic::tls
