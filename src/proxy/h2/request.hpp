// One stream's request, as an HTTP/1.1 parser would have given it. nghttp2 has checked its fields and length.
#pragma once

#include "proxy/h2/channel.hpp"
#include "proxy/h2/order.hpp"
#include "proxy/request/incoming_request.hpp"

namespace seawall::proxy {

class H2Request final : public IncomingRequest {
 public:
  /// `stream` runs on `channel`.
  H2Request(Context& context, Fiber& fiber, const IpAddress& address, H2Link& link, StreamOrder& order,
            StreamOrder::Place& place, H2Channel& channel, Stream& stream);

  /// Of the head, or after that of the trailers.
  void add_field(std::string_view name, std::string_view value);
  void end_head(bool has_body);
  [[nodiscard]] bool has_head() const { return has_head_; }

  Task<std::optional<Trouble>> read_head() override;
  Stream& stream() override { return stream_; }
  Stream& connection() override { return link_.client; }
  Head& head() override { return head_; }
  [[nodiscard]] Framing framing() const override;
  std::string& tail() override { return body_; }
  std::vector<Field>& trailers() override { return trailers_; }
  [[nodiscard]] bool is_whole() const override { return is_whole_; }
  [[nodiscard]] bool is_abandoned() const override { return channel_.was_reset(); }
  [[nodiscard]] bool are_earlier_answers_delivered() const override;

 private:
  Task<bool> invite_body() override;
  Io try_read(size_t& bytes) override;
  std::optional<Trouble> decode() override;
  [[nodiscard]] bool is_malformed() const override { return fault_.has_value(); }

  H2Link& link_;
  StreamOrder& order_;
  StreamOrder::Place& place_;
  H2Channel& channel_;
  Stream& stream_;
  Head head_;
  Framing framing_;
  std::string body_;
  std::vector<Field> trailers_;
  std::optional<Refusal> fault_;
  size_t field_bytes_ = 0;  // of the head, and then of the trailers
  bool has_head_ = false;
  bool expects_continue_ = false;
  bool is_whole_ = false;
};

}  // namespace seawall::proxy
