#include "proxy/worker/abandoned.hpp"

#include "proxy/io/keepalive.hpp"

namespace seawall::proxy {
namespace {

constexpr std::chrono::seconds kPatienceWithHost = 60s;

}  // namespace

void Abandoned::watch(Stream& stream, OnEnd on_end, std::function<void()> review) {
  stream.attach(nullptr);
  stream.finish_sending();
  stream.reset_on_close(false);  // see proxy/unconfirmed/orphans.hpp
  watch_host(stream.socket(), kPatienceWithHost);
  watches_.push_back({&stream, std::move(on_end), std::move(review)});
}

void Abandoned::sweep() {
  std::erase_if(watches_, [](const Watch& watch) {
    if (watch.review) watch.review();
    const Io result = watch.stream->try_receive();
    if (result == Io::blocked) return false;
    watch.on_end(result != Io::failed || watch.stream->was_ended_by_peer());
    return true;
  });
}

}  // namespace seawall::proxy
