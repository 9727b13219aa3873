#include "proxy/tls/quick_handshake.hpp"

#include <sodium.h>

#include <utility>

#include "proxy/tls/context.hpp"
#include "proxy/tls/wire.hpp"

namespace seawall::proxy {
namespace {

using Secret = KeySchedule::Secret;
using Content = Records::Content;
using Share = std::array<std::uint8_t, UsualHello::kShareBytes>;

/// It means nothing in TLS 1.3, and is sent for middleboxes (RFC 8446, D.4).
constexpr std::string_view kChangeCipherSpec{"\x14\3\3\0\1\1", 6};
/// A connection gets only one ticket.
constexpr std::string_view kTicketNonce = "0";

bool is_same_in_constant_time(std::string_view one, std::string_view other) {
  return one.size() == other.size() && CRYPTO_memcmp(one.data(), other.data(), one.size()) == 0;
}

/// With a key that is used only here. Nothing if the client's share has a low order.
std::optional<Secret> agree(std::string_view clients_share, Share& own_share) {
  static const bool is_ready = sodium_init() >= 0;
  Secret own_key{};
  Secret agreed{};
  randombytes_buf(own_key.data(), crypto_scalarmult_SCALARBYTES);
  if (!is_ready || crypto_scalarmult(agreed.data(), own_key.data(), as_bytes(clients_share).data()) != 0 ||
      crypto_scalarmult_base(own_share.data(), own_key.data()) != 0)
    return std::nullopt;
  return agreed;
}

std::string server_hello(const UsualHello& hello, const Share& share, bool resumes) {
  std::string random(SSL3_RANDOM_SIZE, '\0');
  randombytes_buf(random.data(), random.size());
  const std::string extensions =
      wire_extension(TLSEXT_TYPE_supported_versions, wire_number(TLS1_3_VERSION, 2)) +
      wire_extension(TLSEXT_TYPE_key_share,
                     wire_number(UsualHello::kX25519, 2) + wire_vector(as_text(share), 2)) +
      (resumes ? wire_extension(TLSEXT_TYPE_psk, wire_number(0, 2)) : "");
  return wire_message(SSL3_MT_SERVER_HELLO, wire_number(TLS1_2_VERSION, 2) + random +
                                                wire_vector(hello.session_id, 1) +
                                                wire_number(code_of(hello.suite), 2) + wire_number(0, 1) +
                                                wire_vector(extensions, 2));
}

std::string encrypted_extensions(const UsualHello& hello) {
  const std::string protocol = wire_extension(TLSEXT_TYPE_application_layer_protocol_negotiation,
                                              wire_vector(wire_vector(UsualHello::kProtocol, 1), 2));
  return wire_message(SSL3_MT_ENCRYPTED_EXTENSIONS, wire_vector(hello.asks_for_protocol ? protocol : "", 2));
}

}  // namespace

QuickHandshake::QuickHandshake(CipherSuite::Id suite, const Tickets& tickets)
    : tickets_(tickets), terms_{.suite = suite, .is_tls13 = true, .is_server = true} {}

std::unique_ptr<QuickHandshake> QuickHandshake::answer(const UsualHello& hello, const Signer& signer,
                                                       const Tickets& tickets, std::string& out) {
  if (!signer.suits(hello)) return nullptr;
  const std::optional<Secret> resumed = tickets.open(hello.ticket);
  KeySchedule schedule(resumed.value_or(Secret{}));
  schedule.add(hello.before_binder);
  if (resumed && !is_same_in_constant_time(hello.binder, schedule.finished(schedule.derive("res binder"))))
    return nullptr;
  schedule.add(hello.message.substr(hello.before_binder.size()));

  Share share;
  const std::optional<Secret> agreed = agree(hello.share, share);
  if (!agreed) return nullptr;
  const std::string reply = server_hello(hello, share, resumed.has_value());
  schedule.add(reply);
  schedule.mix(*agreed);
  out += wire_number(SSL3_RT_HANDSHAKE, 1) + wire_number(TLS1_2_VERSION, 2) + wire_vector(reply, 2);
  if (!hello.session_id.empty()) out += kChangeCipherSpec;

  auto handshake = std::make_unique<QuickHandshake>(hello.suite, tickets);
  handshake->send_encrypted_flight(schedule, hello, resumed ? nullptr : &signer, out);
  return handshake;
}

void QuickHandshake::send_encrypted_flight(KeySchedule& schedule, const UsualHello& hello,
                                           const Signer* signer, std::string& out) {
  const std::string hash = schedule.transcript_hash();
  const Records::Secrets secrets{.client = schedule.derive("c hs traffic", hash),
                                 .server = schedule.derive("s hs traffic", hash)};
  std::string flight;
  const auto say = [&](std::string_view message) {
    schedule.add(message);
    flight += message;
  };
  say(encrypted_extensions(hello));
  if (signer != nullptr) {
    say(signer->certificate());
    say(signer->proof(schedule.transcript_hash()));
  }
  say(wire_message(SSL3_MT_FINISHED, schedule.finished(secrets.server)));
  records_.emplace(terms_, secrets);
  for (size_t at = 0; at < flight.size(); at += Records::kMaxFragment)
    records_->seal(Content::handshake, std::string_view(flight).substr(at, Records::kMaxFragment), out);
  prepare_for_finished(schedule, secrets.client);
}

// The client can add only one thing to the transcript, so all that follows from it is known now.
void QuickHandshake::prepare_for_finished(KeySchedule& schedule, const CipherSuite::Secret& clients_secret) {
  schedule.mix({});
  const std::string hash = schedule.transcript_hash();
  secrets_.client = schedule.derive("c ap traffic", hash);
  secrets_.server = schedule.derive("s ap traffic", hash);
  awaited_ = wire_message(SSL3_MT_FINISHED, schedule.finished(clients_secret));
  schedule.add(awaited_);
  ticket_secret_ = KeySchedule::expand(schedule.derive("res master", schedule.transcript_hash()),
                                       "resumption", kTicketNonce);
}

QuickHandshake::Step QuickHandshake::receive(std::string_view record, std::string& out) {
  if (!records_) return Step::failed;
  if (record == kChangeCipherSpec && received_.empty() && !std::exchange(has_changed_cipher_, true))
    return Step::needs_input;
  const auto refuse = [&](std::uint8_t alert) {
    send_last(Content::alert, wire_number(SSL3_AL_FATAL, 1) + wire_number(alert, 1), out);
    return Step::failed;
  };
  const size_t size_before = received_.size();
  const std::optional<Content> type = records_->open(record, received_);
  if (type == Content::alert || record.starts_with(SSL3_RT_ALERT)) {
    records_.reset();
    return Step::failed;
  }
  if (!type && record.starts_with(SSL3_RT_APPLICATION_DATA)) return refuse(SSL_AD_BAD_RECORD_MAC);
  if (type != Content::handshake || received_.size() == size_before) return refuse(SSL_AD_UNEXPECTED_MESSAGE);
  if (received_.size() < awaited_.size()) return Step::needs_input;
  if (!is_same_in_constant_time(received_, awaited_)) return refuse(SSL_AD_DECRYPT_ERROR);
  send_last(Content::handshake, new_ticket(), out);
  return Step::done;
}

std::string QuickHandshake::new_ticket() const {
  return wire_message(SSL3_MT_NEWSESSION_TICKET,
                      wire_number(kTicketLifetime / 1s, 4) + wire_number(randombytes_random(), 4) +
                          wire_vector(kTicketNonce, 1) +
                          wire_vector(tickets_.seal(ticket_secret_, terms_.suite), 2) + wire_vector("", 2));
}

void QuickHandshake::send_last(Content type, std::string_view content, std::string& out) {
  records_.reset();
  Records(terms_, secrets_).seal(type, content, out);
  ++secrets_.sent;
}

}  // namespace seawall::proxy
