// One end of an HTTP/2 connection, a client's or the application's, with no socket. Messages go in as
// HTTP/1.1 text without chunks, and come out as HttpReader gives them.
#pragma once

#include <deque>
#include <map>

#include "lab/traffic/http_reader.hpp"
#include "proxy/h2/session.hpp"

namespace seawall::lab::traffic {

class Http2End final : proxy::H2Session::Handler {
 public:
  using Role = proxy::H2Session::Role;

  struct Arrival {
    /// `refused` is the peer's word that it has not acted on the stream.
    enum class Kind : std::uint8_t { whole, refused, reset };

    Kind kind = Kind::whole;
    std::int32_t stream = 0;
    HttpMessage message;  ///< As much as came.
  };

  /// `most_streams` is what a server allows at once.
  explicit Http2End(Role role, std::uint32_t most_streams = 1);

  /// Returns its stream.
  std::int32_t request(std::string_view text);
  void respond(std::int32_t stream, std::string_view text);
  /// Throws Error if the peer breaks the protocol.
  void receive(std::string_view bytes);
  /// Appends what is to be sent.
  void send(std::string& out);

  /// Whether the peer has sent GOAWAY.
  [[nodiscard]] bool is_going_away() const { return is_going_away_; }
  [[nodiscard]] bool is_idle() const { return streams_.empty() && arrivals.empty(); }
  /// False while flow control holds some of its body back.
  [[nodiscard]] bool has_sent(std::int32_t stream) const;
  [[nodiscard]] HttpMessage partial_message(std::int32_t stream) const;

  /// The caller empties it.
  std::deque<Arrival> arrivals;

 private:
  struct Stream {
    HttpMessage incoming;
    bool has_arrived = false;
    std::string unsent_body;
  };

  void on_begin_fields(std::int32_t stream) override;
  void on_field(std::int32_t stream, std::string_view name, std::string_view value) override;
  void on_data(std::int32_t stream, std::string_view bytes) override;
  void on_frame(const nghttp2_frame& frame) override;
  void on_frame_sent(const nghttp2_frame& frame) override;
  void on_close(std::int32_t stream, std::uint32_t error) override;
  ssize_t read_body(std::int32_t stream, std::span<char> into, std::uint32_t& flags) override;

  std::map<std::int32_t, Stream> streams_;
  proxy::H2Session session_;
  std::string unsent_;
  std::string breach_;  // that nghttp2 has found in what the peer sent
  bool is_going_away_ = false;
};

}  // namespace seawall::lab::traffic
