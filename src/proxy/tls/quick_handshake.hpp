// The server's side of the usual TLS 1.3 handshake (RFC 8446), full or resumed, without a client's
// certificate. It answers one hello and awaits one Finished. The arithmetic is the libraries', and any other
// hello is left to OpenSSL. journal/quick-handshakes.md says why this is ours.
#pragma once

#include "proxy/tls/handshake.hpp"
#include "proxy/tls/signer.hpp"
#include "proxy/tls/tickets.hpp"

namespace seawall::proxy {

class QuickHandshake {
 public:
  using Step = Handshake::Step;

  /// Appends the server's flight to `out`. Null, with nothing appended, if the hello is not for it.
  /// `tickets` must outlive the result.
  static std::unique_ptr<QuickHandshake> answer(const UsualHello& hello, const Signer& signer,
                                                const Tickets& tickets, std::string& out);
  QuickHandshake(CipherSuite::Id suite, const Tickets& tickets);

  /// Takes the client's next whole record. At the end it appends a ticket or an alert to `out`.
  Step receive(std::string_view record, std::string& out);

  /// These are for when it is done.
  [[nodiscard]] const Records::Terms& terms() const { return terms_; }
  [[nodiscard]] const Records::Secrets& secrets() const { return secrets_; }

 private:
  /// `signer` is null for a resumed session.
  void send_encrypted_flight(KeySchedule& schedule, const UsualHello& hello, const Signer* signer,
                             std::string& out);
  void prepare_for_finished(KeySchedule& schedule, const CipherSuite::Secret& clients_secret);
  [[nodiscard]] std::string new_ticket() const;
  /// Under the traffic keys. Call once.
  void send_last(Records::Content type, std::string_view content, std::string& out);

  const Tickets& tickets_;
  Records::Terms terms_;
  Records::Secrets secrets_;
  std::optional<Records> records_;  // under the handshake's keys, until its end
  KeySchedule::Secret ticket_secret_{};
  std::string awaited_;  // the client's Finished
  std::string received_;
  bool has_changed_cipher_ = false;
};

}  // namespace seawall::proxy
