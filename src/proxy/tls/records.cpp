#include "proxy/tls/records.hpp"

#include <openssl/crypto.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "base/bytes.hpp"

namespace seawall::proxy {
namespace {

constexpr size_t kHeaderBytes = 5;
constexpr size_t kTagBytes = CipherSuite::kTagBytes;
constexpr size_t kMaxSealedBytes = Records::kMaxFragment + 256;
/// A peer could otherwise keep the process busy for ever with records that never reach HTTP and its limits.
constexpr int kMaxRecordsWithoutData = 32;
constexpr size_t kWorkOfKeyUpdate = 16;  // in records of data
constexpr char kWarning = 1;
constexpr char kFatal = 2;

enum Message : std::uint8_t { hello_request = 0, client_hello = 1, new_session_ticket = 4, key_update = 24 };
constexpr std::string_view kKeyUpdateNotRequested{"\x18\0\0\1\0", 5};

unsigned char* writable(char* bytes) {
  return reinterpret_cast<unsigned char*>(bytes);
}

/// TLS 1.2 authenticates the sequence number, and the header with the content's length.
std::array<char, 13> tls12_header(std::uint64_t sequence, std::string_view header, size_t content_bytes) {
  std::array<char, 13> text;
  boost::endian::store_big_u64(writable(text.data()), sequence);
  header.copy(&text[8], 3);
  boost::endian::store_big_u16(writable(&text[11]), content_bytes);
  return text;
}

}  // namespace

Records::Secrets::~Secrets() {
  OPENSSL_cleanse(this, sizeof *this);
}

Records::Direction::~Direction() {
  OPENSSL_cleanse(this, sizeof *this);
}

void Records::Direction::derive(CipherSuite& suite) {
  suite.expand(secret, "key", std::span(key).first(suite.key_bytes()));
  suite.expand(secret, "iv", iv);
}

void Records::Direction::update(CipherSuite& suite) {
  suite.expand(secret, "traffic upd", std::span(secret).first(suite.secret_bytes()));
  derive(suite);
  sequence = 0;
}

CipherSuite::Nonce Records::Direction::nonce(std::uint64_t number) const {
  CipherSuite::Nonce mixed = iv;
  boost::endian::store_big_u64(&mixed[4], boost::endian::load_big_u64(&iv[4]) ^ number);
  return mixed;
}

Records::Records(const Terms& terms, const Secrets& secrets)
    : terms_(terms), in_{secrets.received}, out_{secrets.sent} {
  Direction& client = terms.is_server ? in_ : out_;
  Direction& server = terms.is_server ? out_ : in_;
  if (terms.is_tls13) {
    client.secret = secrets.client;
    server.secret = secrets.server;
    client.derive(suite());
    server.derive(suite());
    return;
  }
  std::array<std::uint8_t, 2 * (sizeof client.key + sizeof client.iv)> block;
  suite().prf(secrets.master, std::string("key expansion").append(as_text(secrets.randoms)), block);
  const size_t key_bytes = suite().key_bytes();
  const size_t iv_bytes = client.iv.size() - nonce_bytes();
  std::copy_n(block.data(), key_bytes, client.key.data());
  std::copy_n(&block[key_bytes], key_bytes, server.key.data());
  std::copy_n(&block[2 * key_bytes], iv_bytes, client.iv.data());
  std::copy_n(&block[2 * key_bytes + iv_bytes], iv_bytes, server.iv.data());
  OPENSSL_cleanse(block.data(), block.size());
}

size_t Records::nonce_bytes() const {
  return terms_.is_tls13 || terms_.suite == CipherSuite::Id::chacha20_poly1305_sha256 ? 0 : 8;
}

bool Records::send(std::string_view data, std::string& out) {
  if (has_closed_ || (is_worn() && sealed_bytes_ >= 3 * terms_.bytes_per_key)) return false;
  while (!data.empty()) {
    if (terms_.is_tls13 &&
        (std::exchange(owes_key_update_, false) || sealed_bytes_ >= terms_.bytes_per_key)) {
      seal(Content::handshake, kKeyUpdateNotRequested, out);
      out_.update(suite());
      sealed_bytes_ = 0;
    }
    const std::string_view content = data.substr(0, terms_.max_fragment);
    seal(Content::data, content, out);
    data.remove_prefix(content.size());
  }
  return true;
}

void Records::close(std::string& out) {
  if (std::exchange(has_closed_, true)) return;
  seal(Content::alert,
       std::string{farewell_ == Alert::close_notify ? kWarning : kFatal, static_cast<char>(farewell_)}, out);
}

void Records::seal(Content type, std::string_view content, std::string& out) {
  const std::uint64_t sequence = out_.sequence++;
  const size_t text_bytes = content.size() + (terms_.is_tls13 ? 1 : 0);
  const size_t length = nonce_bytes() + text_bytes + kTagBytes;
  std::array<char, kHeaderBytes + 8> front{static_cast<char>(terms_.is_tls13 ? Content::data : type), 3, 3};
  boost::endian::store_big_u16(writable(&front[3]), length);
  boost::endian::store_big_u64(writable(&front[kHeaderBytes]), sequence);
  out.append(front.data(), kHeaderBytes + nonce_bytes()).append(content);
  out.append(text_bytes - content.size() + kTagBytes, static_cast<char>(type));  // TLS 1.3 puts it last

  const std::string_view header(front.data(), kHeaderBytes);
  const auto old_header = tls12_header(sequence, header, content.size());
  suite().seal(out_.key, out_.nonce(sequence),
               terms_.is_tls13 ? header : std::string_view(old_header.data(), old_header.size()),
               {&out[out.size() - kTagBytes - text_bytes], text_bytes});
  sealed_bytes_ += length + kTagBytes;  // with a last block that is not full
}

size_t Records::receive(std::string_view& bytes, std::string& data, std::string& out) {
  size_t work = 0;
  while (reading_ == Reading::open && bytes.size() >= kHeaderBytes) {
    const size_t length = boost::endian::load_big_u16(&as_bytes(bytes)[3]);
    if (length > kMaxSealedBytes) fail(Alert::record_overflow);
    if (reading_ != Reading::open || bytes.size() < kHeaderBytes + length) break;
    ++work;
    const size_t start = data.size();
    const std::optional<Content> type = open(bytes.substr(0, kHeaderBytes + length), data);
    bytes.remove_prefix(kHeaderBytes + length);
    const std::string_view content = std::string_view(data).substr(start);
    const bool interrupts_message = header_bytes_ > 0 && type != Content::handshake;
    if (type == Content::data && !content.empty() && !interrupts_message) {
      records_without_data_ = 0;
      continue;
    }
    const bool is_allowed = !interrupts_message && ++records_without_data_ <= kMaxRecordsWithoutData;
    if (is_allowed && type == Content::alert) {
      on_alert(content);
    } else if (is_allowed && type == Content::handshake && !content.empty()) {
      on_handshake(content, out);
      work += kWorkOfKeyUpdate;
    } else if (!is_allowed || type != Content::data) {
      fail(Alert::unexpected_message);
    }
    data.resize(start);
  }
  return work;
}

std::optional<Records::Content> Records::open(std::string_view record, std::string& data) {
  const size_t start = data.size();
  const auto refuse = [&](Alert alert) {
    data.resize(start);
    fail(alert);
    return std::nullopt;
  };
  const std::string_view header = record.substr(0, kHeaderBytes);
  const auto outer_type = static_cast<Content>(header[0]);
  if (terms_.is_tls13 && outer_type != Content::data) return refuse(Alert::unexpected_message);
  if (record.size() < kHeaderBytes + nonce_bytes() + kTagBytes) return refuse(Alert::bad_record_mac);
  const std::string_view sealed = record.substr(kHeaderBytes + nonce_bytes());
  const size_t text_bytes = sealed.size() - kTagBytes;
  if (!terms_.is_tls13 && text_bytes > kMaxFragment) return refuse(Alert::record_overflow);

  const std::uint64_t sequence = in_.sequence++;
  const auto nonce =
      in_.nonce(nonce_bytes() > 0 ? boost::endian::load_big_u64(&as_bytes(record)[kHeaderBytes]) : sequence);
  const auto old_header = tls12_header(sequence, header, text_bytes);
  data.resize(start + text_bytes);
  if (!suite().open(in_.key, nonce,
                    terms_.is_tls13 ? header : std::string_view(old_header.data(), old_header.size()), sealed,
                    data.data() + start))
    return refuse(Alert::bad_record_mac);
  if (!terms_.is_tls13) return outer_type;

  // The true type comes last, before any padding.
  const size_t content_bytes = std::string_view(data).substr(start).find_last_not_of('\0');
  if (content_bytes == std::string_view::npos) return refuse(Alert::unexpected_message);
  if (content_bytes > kMaxFragment) return refuse(Alert::record_overflow);
  const auto type = static_cast<Content>(data[start + content_bytes]);
  data.resize(start + content_bytes);
  return type;
}

void Records::on_alert(std::string_view alert) {
  if (alert.size() != 2) return fail(Alert::decode_error);
  const auto what = static_cast<Alert>(alert[1]);
  if (what == Alert::close_notify) {
    reading_ = Reading::closed;
  } else if (terms_.is_tls13 ? what != Alert::user_canceled : alert[0] != kWarning) {
    reading_ = Reading::failed;
    has_closed_ = true;  // nothing may be sent after the peer's fatal alert
  }
}

// KeyUpdate is obeyed. Tickets are skipped, since Handshake reads the one that is wanted. So is a
// wish to renegotiate, which gets a warning.
void Records::on_handshake(std::string_view bytes, std::string& out) {
  constexpr std::uint32_t kLengthMask = 0xff'ffff;
  while (!bytes.empty() || (header_bytes_ == 4 && (header_ & kLengthMask) == 0)) {
    if (header_bytes_ < 4) {
      header_ = header_ << 8 | as_bytes(bytes)[0];
      ++header_bytes_;
      bytes.remove_prefix(1);
      continue;
    }
    const std::uint32_t type = header_ >> 24;
    const std::uint32_t left = header_ & kLengthMask;
    if (terms_.is_tls13 && type == key_update) {
      if (left != 1) return fail(Alert::decode_error);
      if (bytes.size() != 1) return fail(Alert::unexpected_message);  // it must end its record
      if (as_bytes(bytes)[0] > 1) return fail(Alert::illegal_parameter);
      owes_key_update_ |= bytes[0] == 1;
      in_.update(suite());
    } else if (terms_.is_tls13 ? terms_.is_server || type != new_session_ticket
                               : type != (terms_.is_server ? client_hello : hello_request)) {
      return fail(Alert::unexpected_message);
    }
    const size_t skipped = std::min<size_t>(left, bytes.size());
    bytes.remove_prefix(skipped);
    header_ -= skipped;
    if (skipped < left) return;
    header_bytes_ = 0;
    if (terms_.is_tls13) continue;
    // A peer that does not read could otherwise make these pile up.
    if (std::exchange(has_declined_, true)) return fail(Alert::unexpected_message);
    if (!has_closed_)
      seal(Content::alert, std::string{kWarning, static_cast<char>(Alert::no_renegotiation)}, out);
  }
}

void Records::fail(Alert alert) {
  if (std::exchange(reading_, Reading::failed) == Reading::open) farewell_ = alert;
}

}  // namespace seawall::proxy
