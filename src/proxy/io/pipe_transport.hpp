// A detour's pipe to another gateway.
#pragma once

#include "detour/pipes.hpp"
#include "proxy/io/transport.hpp"

namespace seawall::proxy {

class PipeTransport final : public Transport {
 public:
  PipeTransport(Poller& poller, std::unique_ptr<detour::Pipe> pipe)
      : Transport(poller), pipe_(std::move(pipe)) {
    pipe_->on_news = [this] { wake(); };
  }

  Io read(std::span<char> into, size_t& count) override {
    count = pipe_->read(into);
    return count == 0 && pipe_->is_finished() ? Io::closed : outcome(count);
  }
  Io write(std::string_view bytes, size_t& count) override {
    count = pipe_->write(bytes);
    return outcome(count);
  }
  void set_trailers(const std::vector<Field>& trailers) override {
    for (const Field& field : trailers) pipe_->add_trailer(field.name, field.value);
  }
  std::vector<Field> take_trailers() override {
    std::vector<Field> fields;
    for (const auto& trailer : pipe_->take_trailers()) fields.push_back({trailer.name(), trailer.value()});
    return fields;
  }
  void shutdown() override { pipe_->finish(); }
  /// A pipe that closes unfinished has always been cut.
  void reset_on_close(bool) override {}
  void abort() override { pipe_->close(); }

  [[nodiscard]] bool was_reset() const override { return pipe_->is_closed(); }
  [[nodiscard]] bool is_closing() const override { return false; }
  [[nodiscard]] size_t unacknowledged_bytes() const override { return 0; }
  [[nodiscard]] std::optional<bool> confirmed_request() const override { return pipe_->confirmed(); }
  [[nodiscard]] Duration round_trip() const override { return {}; }
  [[nodiscard]] detour::Pipe* pipe() const override { return pipe_.get(); }

 private:
  [[nodiscard]] Io outcome(size_t moved) const {
    if (moved > 0) return Io::done;
    return pipe_->is_closed() ? Io::failed : Io::blocked;
  }

  std::unique_ptr<detour::Pipe> pipe_;
};

}  // namespace seawall::proxy
