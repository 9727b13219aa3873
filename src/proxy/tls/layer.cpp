#include "proxy/tls/layer.hpp"

#include <array>

namespace seawall::proxy {
namespace {

constexpr size_t kBytesPerWrite = size_t{64} << 10;

}  // namespace

void TlsLayer::Leftover::append(std::string_view bytes) {
  bytes_ ? void(bytes_->append(bytes)) : keep(bytes);
}

void TlsLayer::Leftover::keep(std::string_view bytes) {
  if (bytes.size() == view().size() && bytes.data() == view().data()) return;
  bytes_ = bytes.empty() ? nullptr : std::make_unique<std::string>(bytes);
}

TlsLayer::TlsLayer(Transport& transport, TlsSession session, std::string_view received)
    : transport_(transport),
      handshake_(std::make_unique<Handshake>(std::move(session))),
      partial_record_(received) {}

Io TlsLayer::shake_hands(std::string& data) {
  std::array<char, kReadBytes> buffer;
  while (!records_) {
    const Leftover received = std::exchange(partial_record_, Leftover());
    size_t count = 0;
    const Io result = received.empty() ? transport_.read(buffer, count) : Io::done;
    std::string_view bytes = received.empty() ? std::string_view(buffer.data(), count) : received.view();
    has_heard_ |= !bytes.empty();
    if (!has_heard_ && result > Io::blocked) return Io::closed;  // with no handshake to fail
    std::string flight;
    const Handshake::Step step = handshake_->advance(bytes, flight);
    unsent_.append(flight);
    if (step == Handshake::Step::done) {
      records_.emplace(handshake_->terms(), handshake_->secrets());
      client_ = handshake_->client();
      server_name_ = handshake_->server_name();
      fingerprint_ = std::string(handshake_->fingerprint().text());
      speaks_http2_ = handshake_->has_chosen_http2();
      open_records(bytes, data);
      if (!records_->terms().is_server || !records_->terms().is_tls13) break;
      // All that is unsent is a session ticket, which goes with the first answer. Sent sooner and never
      // acknowledged, it would close TCP's window on that answer.
      if (data.empty()) transport_.acknowledge_now();  // since nothing else answers the client's Finished
      return Io::done;
    }
    if (flush() == Io::failed || step == Handshake::Step::failed || result > Io::blocked) return Io::failed;
    if (result == Io::blocked) return Io::blocked;
  }
  return flush();
}

size_t TlsLayer::open_records(std::string_view bytes, std::string& data) {
  if (handshake_ && !handshake_->awaits_ticket(bytes)) handshake_.reset();
  if (!partial_record_.empty()) {
    partial_record_.append(bytes);
    bytes = partial_record_.view();
  }
  std::string reply;
  const size_t records = records_->receive(bytes, data, reply);
  partial_record_.keep(bytes);
  unsent_.append(reply);
  return records;
}

Io TlsLayer::receive(std::string& data, size_t* records) {
  if (!records_) return Io::failed;
  std::array<char, kReadBytes> buffer;
  const size_t size_before = data.size();
  while (records_->reading() == Records::Reading::open) {
    size_t count = 0;
    const Io result = transport_.read(buffer, count);
    // A request carries its own length, so a client's bare FIN cannot cut one unnoticed. An answer may not.
    if (result == Io::closed && (!records_->terms().is_server || !partial_record_.empty())) return Io::failed;
    if (result != Io::done) return result;
    const size_t unsent = unsent_.view().size();
    const size_t opened = open_records({buffer.data(), count}, data);
    if (records != nullptr) *records += opened;
    if (unsent_.view().size() > unsent) flush();
    if (data.size() > size_before) return Io::done;
  }
  if (records_->reading() == Records::Reading::closed) return Io::closed;
  finish_sending();
  return Io::failed;
}

Io TlsLayer::flush() {
  std::string_view rest = unsent_.view();
  const Io result = transport_.write_all(rest);
  unsent_.keep(rest);
  return result;
}

Io TlsLayer::send(std::string_view& bytes) {
  thread_local std::string scratch;
  while (!bytes.empty()) {
    std::string_view rest = unsent_.view();
    if (unsent_data_ == 0) {
      scratch = rest;
      if (!records_ || !records_->send(bytes.substr(0, kBytesPerWrite), scratch)) return Io::failed;
      unsent_data_ = std::min(bytes.size(), kBytesPerWrite);
      rest = scratch;
    }
    const size_t size_before = rest.size();
    const Io result = transport_.write_all(rest);
    // The caller sees progress, but one byte stays with it until all has gone.
    const size_t sent =
        result == Io::done ? unsent_data_ : std::min<size_t>(size_before - rest.size(), unsent_data_ - 1);
    bytes.remove_prefix(sent);
    unsent_data_ -= sent;
    unsent_.keep(rest);
    if (result != Io::done) return result;
  }
  return Io::done;
}

Io TlsLayer::break_off() {
  if (records_) records_->break_off();
  finish_sending();
  return flush();
}

void TlsLayer::finish_sending() {
  std::string alert;
  if (records_) records_->close(alert);
  unsent_.append(alert);
  flush();
}

}  // namespace seawall::proxy
