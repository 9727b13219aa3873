// Writes one answer to a stream. An ending here is the stream's, and move_on() is what ends the connection.
#pragma once

#include "proxy/h2/request.hpp"
#include "proxy/request/reply.hpp"

namespace seawall::proxy {

class H2Reply final : public Reply {
 public:
  H2Reply(H2Request& request, H2Channel& channel) : request_(request), channel_(channel) {}

  Task<Next> send_whole(Answer answer) override;
  Task<Next> refuse(Refusal refusal, Ending ending) override;
  Task<> send_interim(const Head& head) override;
  /// Never called, since HTTP/2 has no Upgrade field.
  Stream& begin_tunnel(Head head) override;
  void begin(Head head, std::optional<std::uint64_t> length) override;
  Task<Next> send_part(std::string_view part, bool is_last, Duration patience,
                       const std::vector<Field>& trailers) override;
  void offer_part(std::string_view& part) override;
  [[nodiscard]] bool is_open_ended() const override { return is_open_ended_; }

 private:
  void send_head(Head& head, std::optional<std::uint64_t> length, bool has_body);

  H2Request& request_;
  H2Channel& channel_;
  bool is_open_ended_ = false;
};

}  // namespace seawall::proxy
