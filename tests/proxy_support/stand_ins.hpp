// For running a connection with no socket, cap or ledger.
#pragma once

#include "proxy/io/transport.hpp"
#include "proxy/worker/ticket.hpp"

namespace seawall::proxy {

/// Discards what is written. Add to its stream's input by hand.
class MemoryTransport final : public Transport {
 public:
  explicit MemoryTransport(Poller& poller) : Transport(poller) {}

  Io read(std::span<char>, size_t& count) override {
    count = 0;
    return Io::blocked;
  }
  Io write(std::string_view bytes, size_t& count) override {
    count = is_full ? 0 : bytes.size();
    return is_full ? Io::blocked : Io::done;
  }
  void shutdown() override {}
  void reset_on_close(bool) override {}
  void abort() override {}
  [[nodiscard]] bool was_reset() const override { return false; }
  [[nodiscard]] bool is_closing() const override { return false; }
  [[nodiscard]] size_t unacknowledged_bytes() const override { return is_full ? 1 : 0; }
  [[nodiscard]] Duration round_trip() const override { return {}; }

  bool is_full = false;
};

/// Ignores every report.
class IdleTicket : public Ticket {
 public:
  using Ticket::Ticket;

  void mark_sent(const Endpoint&) override {}
  void report_uploaded() override {}
  void report_silence(const std::optional<Endpoint>&) override {}
  void leave_key_unused(int) override {}
  void report_delivered(Instant) override {}
  void report_continued() override {}
  void report_received() override {}
  [[nodiscard]] bool is_known_read() const override { return false; }
  std::function<void(bool)> report_watched() override {
    return [](bool) {};
  }
  void report_answered(int, std::optional<std::string>) override {}
};

}  // namespace seawall::proxy
