// The record layer of an established TLS 1.2 or 1.3 connection (RFC 5246, 5288, 7905 and 8446), for either
// end. It is all that is kept after the handshake, and has no buffer. journal/decisions/tls/tls-records.md
// says why it is ours.
#pragma once

#include <optional>
#include <string>

#include "proxy/parked.hpp"
#include "proxy/tls/cipher_suite.hpp"

namespace seawall::proxy {

class Records {
 public:
  static constexpr std::uint16_t kMaxFragment = 16384;
  /// A third of what RFC 8446 lets one AES-GCM key encrypt.
  static constexpr std::uint64_t kBytesPerKey = 120'000'000'000;

  /// What the handshake has settled.
  struct Terms {
    CipherSuite::Id suite{};
    bool is_tls13 = false;
    bool is_server = false;
    std::uint16_t max_fragment = kMaxFragment;  ///< Of those that are sent. A client may ask for less.
    std::uint64_t bytes_per_key = kBytesPerKey;
  };

  struct Secrets {
    ~Secrets();

    CipherSuite::Secret client{};  ///< TLS 1.3's first traffic secrets.
    CipherSuite::Secret server{};
    CipherSuite::Secret master{};  ///< TLS 1.2's, with the server's random and then the client's.
    std::array<std::uint8_t, 64> randoms{};
    std::uint64_t received = 0;  ///< Records that the handshake has already had under these keys.
    std::uint64_t sent = 0;
  };

  enum class Content : std::uint8_t { alert = 21, handshake = 22, data = 23 };
  enum class Reading : std::uint8_t { open, closed, failed };

  Records(const Terms& terms, const Secrets& secrets);
  explicit Records(const parked::Records& state);
  /// Gives its state away, once, and seals nothing more. False if the connection cannot go on from here.
  [[nodiscard]] bool park(parked::Records& state);

  /// Takes whole records from the front of `bytes`, until reading() ends. Appends what they carry to `data`,
  /// and what must be said in return to `out`. Returns its work, counted in records of data.
  size_t receive(std::string_view& bytes, std::string& data, std::string& out);
  /// `closed` after close_notify. What came before a failure is good, and may be answered until close().
  [[nodiscard]] Reading reading() const { return reading_; }

  /// False after close(), or if the key may not be used further.
  [[nodiscard]] bool send(std::string_view data, std::string& out);
  /// Appends close_notify, or the alert that says why reading failed. Only the first call counts.
  void close(std::string& out);
  /// Makes close() send a fatal alert.
  void break_off() { fail(Alert::internal_error); }
  /// One record of any kind, with no check of what it says.
  void seal(Content type, std::string_view content, std::string& out);
  /// One whole record, whose content it appends to `data`. Nothing, and no content, if reading has failed.
  std::optional<Content> open(std::string_view record, std::string& data);
  /// TLS 1.2 cannot change its keys, so from now on the connection should end when it can.
  [[nodiscard]] bool is_worn() const { return !terms_.is_tls13 && sealed_bytes_ >= terms_.bytes_per_key; }
  [[nodiscard]] const Terms& terms() const { return terms_; }

 private:
  enum class Alert : std::uint8_t {
    close_notify = 0,
    unexpected_message = 10,
    bad_record_mac = 20,
    record_overflow = 22,
    illegal_parameter = 47,
    decode_error = 50,
    internal_error = 80,
    user_canceled = 90,
    no_renegotiation = 100,
  };

  struct Direction {
    ~Direction();
    /// From the secret.
    void derive(CipherSuite& suite);
    void update(CipherSuite& suite);
    [[nodiscard]] CipherSuite::Nonce nonce(std::uint64_t number) const;

    std::uint64_t sequence = 0;
    CipherSuite::Key key{};
    CipherSuite::Nonce iv{};
    CipherSuite::Secret secret{};
  };

  [[nodiscard]] CipherSuite& suite() const { return CipherSuite::of(terms_.suite); }
  /// Only TLS 1.2's GCM sends a part of its nonce.
  [[nodiscard]] size_t nonce_bytes() const;
  void on_alert(std::string_view alert);
  void on_handshake(std::string_view bytes, std::string& out);
  /// Only the first call counts.
  void fail(Alert alert);

  Terms terms_;
  Reading reading_ = Reading::open;
  Alert farewell_ = Alert::close_notify;
  bool has_closed_ = false;
  bool owes_key_update_ = false;
  bool has_declined_ = false;              // to renegotiate
  std::uint8_t records_without_data_ = 0;  // in a row
  std::uint8_t header_bytes_ = 0;          // read so far, of a handshake message that may span records
  std::uint32_t header_ = 0;               // its type, and its length or what is left of that
  std::uint64_t sealed_bytes_ = 0;         // under the present key
  Direction in_;
  Direction out_;
};

}  // namespace seawall::proxy
