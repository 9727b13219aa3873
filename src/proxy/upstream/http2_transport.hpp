// A connection to an application over HTTP/2, which carries one request at a time. Its user writes and reads
// HTTP/1.1, as on a detour's pipe, so one parser and one set of limits judge every answer.
//
// A PING follows each request. Its acknowledgement proves that the request was read, and is shown as a
// 100 Continue. Strangers never share a connection, since one of them could make the server end it
// (journal/decisions/proxy/http2-to-applications.md).
//
// Neither GOAWAY nor REFUSED_STREAM proves that a request has not run. So one counts as refused only if its
// head has never left this process (journal/decisions/proxy/no-word-frees-a-sent-request.md).
#pragma once

#include "proxy/h2/session.hpp"
#include "proxy/http/grpc.hpp"
#include "proxy/http/parser.hpp"
#include "proxy/io/stream.hpp"
#include "proxy/upstream/http2_answer.hpp"

namespace seawall::proxy {

class Http2Transport final : public Transport, H2Session::Handler {
 public:
  /// Takes a non-blocking socket that is being connected. `tls` is null for h2c.
  Http2Transport(Poller& poller, UniqueFd socket, TlsSession tls);

  /// Waits for the server's SETTINGS, so that no request goes to one that is frozen or speaks only HTTP/1.1.
  Task<bool> open(Fiber& fiber, Instant deadline);

  /// Between requests, it is `closed` once the connection can take no other.
  Io read(std::span<char> into, size_t& count) override;
  Io write(std::string_view bytes, size_t& count) override;
  void shutdown() override;
  void reset_on_close(bool reset) override { wire_.reset_on_close(reset); }
  void abort() override { wire_.abort(); }
  void acknowledge_now() override { wire_.acknowledge_now(); }
  void expect_input() override { socket_->expect_input(); }

  [[nodiscard]] bool was_reset() const override { return stream_.is_cut || wire_.was_reset(); }
  [[nodiscard]] bool is_closing() const override { return wire_.is_closing(); }
  [[nodiscard]] bool was_ended_by_peer() const override;
  [[nodiscard]] size_t unacknowledged_bytes() const override;
  [[nodiscard]] size_t held_bytes() const override { return wire_.held_bytes() + text_.view().size(); }
  [[nodiscard]] Duration round_trip() const override { return wire_.round_trip(); }
  [[nodiscard]] int socket() const override { return wire_.socket(); }
  [[nodiscard]] bool translates_to_http2() const override { return true; }
  [[nodiscard]] bool refused_request() const override { return stream_.is_refused; }
  [[nodiscard]] bool exceeded_head_limit() const override;
  void hold_request() override;
  void release_request() override;
  [[nodiscard]] bool wants_no_more() const override { return stream_.wants_no_more; }
  void ask_to_confirm_again() override;
  void ask_to_confirm_head() override { pings_next_head_ = true; }
  [[nodiscard]] bool confirmed_head() const override { return stream_.is_head_confirmed; }
  [[nodiscard]] std::optional<bool> confirmed_request() const override;
  void set_trailers(const std::vector<Field>& trailers) override { trailers_ = trailers; }
  std::vector<Field> take_trailers() override { return stream_.answer.take_trailers(); }
  bool withdraw_request() override;

 private:
  /// One request and its answer.
  struct Http2Stream {
    std::int32_t id = 0;
    Parser request = Parser::for_request(Parser::From::gateway);
    std::string unparsed;     // the end of a chunk, which the parser takes only with the next
    size_t framed_bytes = 0;  // of request.body()
    size_t body_bytes = 0;    // that have been parsed
    Instant last_framed;
    bool is_overdue = false;  // its server had long heard nothing when the last bytes came
    Rpc rpc = Rpc::none;
    Http2Answer answer;
    size_t owed_window = 0;  // for DATA that is still in text_
    size_t sent_bytes = 0;
    size_t sent_frames = 0;
    size_t head_bytes = 0;  // as the protocol counts them
    bool is_sent = false;
    bool is_head_confirmed = false;
    bool is_confirmed = false;
    bool owes_continue = false;
    bool has_spoken_behind_ping = false;
    bool is_closed = false;
    bool is_cut = false;  // closed before both sides had ended
    bool was_reset_by_peer = false;
    bool wants_no_more = false;
    bool has_dropped_body = false;  // the server failed behind its answer, whatever its TCP has acknowledged
    bool is_refused = false;
  };

  Http2Transport(Poller& poller, std::unique_ptr<Transport> socket, TlsSession tls);

  void on_part_ready() override;
  void on_field(std::int32_t stream, std::string_view name, std::string_view value) override;
  void on_data(std::int32_t stream, std::string_view bytes) override;
  void on_frame(const nghttp2_frame& frame) override;
  void on_frame_sent(const nghttp2_frame& frame) override;
  void on_close(std::int32_t stream, std::uint32_t error) override;
  ssize_t read_body(std::int32_t stream, std::span<char> into, std::uint32_t& flags) override;

  /// Parses more of the request, and hands it to nghttp2. Returns how many bytes it took.
  size_t take(std::string_view bytes);
  void submit_request();
  void on_ping_acknowledged(std::span<const std::uint8_t> data);
  void on_reset(std::uint32_t code);
  /// Sends the frame header of a held request.
  void announce();
  /// Writes all frames that flow control allows.
  Io flush();
  /// One read from the wire.
  Io fetch();
  /// Whether the rest of the body so far is too short for a frame, and waits for more.
  [[nodiscard]] bool gathers_body();
  [[nodiscard]] bool has_framed_all();
  [[nodiscard]] bool takes_requests() const;

  Transport* socket_;  // wire_ owns it
  Stream wire_;
  H2Session session_{H2Session::Role::client, *this};
  InputBuffer unsent_;      // frames
  InputBuffer text_;        // the answer, as HTTP/1.1
  size_t taken_bytes_ = 0;  // which write() has yet to report as sent
  size_t moved_bytes_ = 0;  // to the socket, since it last reported any
  Http2Stream stream_;
  std::vector<Field> trailers_;  // for the end of the request that is being written
  Io ending_ = Io::done;         // of the wire
  bool pings_next_head_ = false;
  bool is_holding_ = false;  // for good, once the held request is refused
  bool has_settings_ = false;
  bool is_shut_down_ = false;
};

}  // namespace seawall::proxy
