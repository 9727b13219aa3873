// One stream's DATA in both directions, as a Transport. So an exchange waits for it, gives way on it and is
// charged for its buffers as on a socket.
#pragma once

#include "proxy/h2/budget.hpp"
#include "proxy/h2/session.hpp"
#include "proxy/io/stream.hpp"
#include "proxy/io/wakeups.hpp"

namespace seawall::proxy {

/// What the streams of one connection share.
struct H2Link {
  Stream& client;
  Wakeups::Sleeper writer;  ///< The connection's fiber, which sends what has been submitted.
  std::optional<H2Session> session;
  FrameBudget budget;
  /// Counts the times that the client's TCP took something while more was waiting.
  std::uint32_t progress = 0;
  /// By which its streams' windows may yet be widened. Those windows alone bound what it holds of uploads.
  std::int32_t spare_window = 4 << 20;
  /// A request waits to hear that the client has the refusals before it.
  bool awaits_refusals = false;
};

class H2Channel final : public Transport {
 public:
  H2Channel(Poller& poller, H2Link& link, std::int32_t id, Wakeups::Sleeper& sleeper)
      : Transport(poller), link_(link), sleeper_(sleeper), id_(id) {}
  ~H2Channel() override { return_window(); }

  // For the session's handler.
  void on_field(size_t bytes) { field_bytes_ += bytes; }
  void on_data(std::string_view bytes);
  void on_end_received();
  void on_end_sent() { has_sent_end_ = true; }
  void on_close();
  ssize_t read_body(std::span<char> into, std::uint32_t& flags);

  /// The last byte of a body of that length is read only with the stream's end. Otherwise an application
  /// could carry out a request that its client then breaks off.
  void expect_length(std::uint64_t length) { length_ = length; }
  Io read(std::span<char> into, size_t& count) override;
  /// Whether the request has ended, and all of it has been read.
  [[nodiscard]] bool is_read() const { return has_received_end_ && received_.empty(); }
  [[nodiscard]] bool has_received_end() const { return has_received_end_; }
  /// The most that the client may have on its way.
  [[nodiscard]] std::int32_t open_window() const {
    return has_received_end_ ? 0 : NGHTTP2_INITIAL_WINDOW_SIZE + extra_window_;
  }

  /// A length takes the place of any Content-Length.
  void send_head(const Head& head, std::optional<std::uint64_t> length, bool has_body);
  Io write(std::string_view bytes, size_t& count) override;
  void set_trailers(const std::vector<Field>& trailers) override { trailers_ = trailers; }
  void shutdown() override;
  /// Whether the response is whole, though some may be unsent.
  [[nodiscard]] bool is_shut() const { return is_shut_; }
  [[nodiscard]] bool has_sent_end() const { return has_sent_end_; }
  /// Whether it waits for the connection's TCP, and that has moved since the last call.
  bool has_connection_moved();

  void reset(std::uint32_t error);
  void abort() override { reset(NGHTTP2_INTERNAL_ERROR); }
  void reset_on_close(bool /*reset*/) override {}
  void narrow() override { may_widen_ = false; }
  /// Whether the session has forgotten the stream, or will never run again.
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  /// Whether any DATA has passed since the last call.
  bool has_moved() { return std::exchange(has_moved_, false); }

  [[nodiscard]] bool was_reset() const override { return was_reset_; }
  [[nodiscard]] bool is_closing() const override { return false; }
  [[nodiscard]] size_t unacknowledged_bytes() const override { return unsent_.view().size(); }
  [[nodiscard]] size_t held_bytes() const override;
  [[nodiscard]] Duration round_trip() const override { return link_.client.round_trip(); }
  [[nodiscard]] std::uint32_t site() const override { return link_.client.site(); }

 private:
  [[nodiscard]] nghttp2_session* session() const { return link_.session->get(); }
  void resume();
  void widen();
  void return_window() { link_.spare_window += std::exchange(extra_window_, 0); }

  H2Link& link_;
  Wakeups::Sleeper& sleeper_;
  std::int32_t id_;
  InputBuffer received_;
  InputBuffer unsent_;
  std::vector<Field> trailers_;
  std::optional<std::uint64_t> length_;
  std::uint64_t received_bytes_ = 0;
  size_t field_bytes_ = 0;
  size_t refused_bytes_ = 0;  // by the last write(), whose caller holds them
  std::uint32_t seen_progress_ = 0;
  std::int32_t extra_window_ = 0;
  bool has_received_end_ = false;
  bool is_deferred_ = false;
  bool is_shut_ = false;
  bool has_sent_end_ = false;
  bool was_reset_ = false;
  bool is_closed_ = false;
  bool has_moved_ = true;
  bool may_widen_ = true;
};

}  // namespace seawall::proxy
