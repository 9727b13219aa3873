// TLS between a Stream and its Transport: first OpenSSL's handshake, and then our records.
#pragma once

#include <absl/hash/hash.h>

#include <boost/flyweight.hpp>

#include "proxy/io/transport.hpp"
#include "proxy/tls/handshake.hpp"

namespace seawall::proxy {

class TlsLayer {
 public:
  /// `received` is what has been read from the transport already.
  TlsLayer(Transport& transport, TlsSession session, std::string_view received = {});
  TlsLayer(Transport& transport, const parked::Tls& state);
  [[nodiscard]] bool park(parked::Tls& state);

  /// Goes as far as it can without waiting. Data that came right behind the handshake is appended to `data`.
  Io shake_hands(std::string& data);
  /// These are as Stream's, for after the handshake. `records` grows by what Records::receive() returns.
  Io receive(std::string& data, size_t* records = nullptr);
  Io send(std::string_view& bytes);
  void finish_sending();
  /// Sends a fatal alert. Call it again after `blocked`.
  Io break_off();

  /// See Records::is_worn().
  [[nodiscard]] bool is_worn() const { return records_ && records_->is_worn(); }
  /// Null unless the client has shown a certificate.
  [[nodiscard]] const CertifiedClient* client() const { return client_.get(); }
  [[nodiscard]] const std::string& server_name() const { return server_name_.get(); }
  [[nodiscard]] std::string_view fingerprint() const { return fingerprint_.get(); }
  [[nodiscard]] bool speaks_http2() const { return speaks_http2_; }
  [[nodiscard]] bool has_closing_alert() const {
    return records_ && records_->reading() == Records::Reading::closed;
  }

 private:
  /// Most connections have one of a few, so equal ones share their memory.
  using SharedText =
      boost::flyweight<std::string, boost::flyweights::hashed_factory<absl::Hash<std::string>>>;

  /// Bytes that wait for a later call. There are seldom any, and then it is only a pointer.
  class Leftover {
   public:
    explicit Leftover(std::string_view bytes = {}) { keep(bytes); }
    [[nodiscard]] std::string_view view() const { return bytes_ ? *bytes_ : std::string_view(); }
    [[nodiscard]] bool empty() const { return !bytes_; }
    void append(std::string_view bytes);
    /// They may be the end of view().
    void keep(std::string_view bytes);

   private:
    std::unique_ptr<std::string> bytes_;
  };

  /// As Records::receive(). Any reply is left unsent.
  size_t open_records(std::string_view bytes, std::string& data);
  Io flush();

  Transport& transport_;
  std::unique_ptr<Handshake> handshake_;
  std::optional<Records> records_;
  std::unique_ptr<CertifiedClient> client_;
  SharedText server_name_;
  SharedText fingerprint_;
  Leftover partial_record_;  // at first, what had been received already
  Leftover unsent_;
  std::uint32_t unsent_data_ = 0;  // how much of what send() will be offered again is already sealed
  bool speaks_http2_ = false;
  bool has_heard_ = false;
};

}  // namespace seawall::proxy
