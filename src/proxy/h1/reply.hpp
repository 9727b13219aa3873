// Writes one answer to a client as HTTP/1.1: its framing, and whether the connection outlives it.
#pragma once

#include "proxy/h1/request.hpp"
#include "proxy/request/reply.hpp"

namespace seawall::proxy {

class H1Reply final : public Reply {
 public:
  H1Reply(Context& context, H1Request& request, Stream& client)
      : context_(context), request_(request), client_(client) {}

  Task<Next> send_whole(Answer answer) override;
  Task<Next> refuse(Refusal refusal, Ending ending) override;
  Task<> send_interim(const Head& head) override;
  Stream& begin_tunnel(Head head) override;
  /// For a tunnel that another process began.
  void resume_tunnel();
  void begin(Head head, std::optional<std::uint64_t> length) override;
  Task<Next> send_part(std::string_view part, bool is_last, Duration patience,
                       const std::vector<Field>& trailers) override;
  void offer_part(std::string_view& part) override;
  [[nodiscard]] bool is_open_ended() const override {
    return framing_.kind == Framing::Kind::chunked || framing_.kind == Framing::Kind::until_close;
  }

 private:
  /// Decides whether the connection stays open, and says so in the head.
  void settle_connection(Head& head);
  Task<Next> flush(Duration patience);

  Context& context_;
  H1Request& request_;
  Stream& client_;
  Framing framing_;
  std::string unsent_;
};

}  // namespace seawall::proxy
