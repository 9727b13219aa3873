#include "lab/traffic/bots.hpp"

namespace seawall::lab::traffic {

using scenario::BotBehaviour;

Bots::Bots(const scenario::Attack& attack, double connections_per_s, std::vector<SourceHost> hosts,
           size_t max_connections, Random random, Dialer& dialer, history::Recorder& recorder)
    : attack_(attack),
      connections_per_s_(connections_per_s),
      hosts_(std::move(hosts)),
      max_connections_(max_connections),
      random_(random),
      dialer_(dialer),
      recorder_(recorder) {}

Bots::~Bots() {
  recorder_.add(activity_);
}

void Bots::tick(double now_s) {
  if (now_s >= attack_.end_s) return bots_.clear();
  const double intensity = attack_.intensity(now_s);
  sending_ = intensity > 0;
  owed_ += intensity * connections_per_s_ * (now_s - std::exchange(last_tick_s_, now_s));
  for (; owed_ >= 1; --owed_) open(now_s);
  if (attack_.bot_behaviour == BotBehaviour::slow && now_s >= next_trickle_s_) trickle(now_s);
}

void Bots::open(double now_s) {
  if (bots_.size() >= max_connections_) bots_.pop_front();
  const SourceHost& host = hosts_[random_.below(hosts_.size())];
  const auto bot = bots_.insert(bots_.end(), Bot{.address = host.address, .next_byte_s = now_s});
  HttpConnection::Handlers handlers{.on_end = [this, bot](history::Ending) { bots_.erase(bot); }};
  if (attack_.bot_behaviour == BotBehaviour::requests) {
    handlers.on_open = [this, bot] { bot->http->write(next_request(*bot)); };
    handlers.on_response = [this, bot](const Response&) {
      if (sending_) return bot->http->write(next_request(*bot));
      bots_.erase(bot);
    };
  }
  // Half of the idle ones stop after TCP's handshake, and half after that of TLS.
  const bool shallow = attack_.bot_behaviour == BotBehaviour::idle && random_.chance(0.5);
  bot->http = std::make_unique<HttpConnection>(
      dialer_, host, std::move(handlers),
      shallow ? HttpConnection::Depth::tcp_only : HttpConnection::Depth::full);
  activity_.at = Clock::now();
  if (activity_.connections++ == 0) activity_.first = activity_.at;
}

std::string Bots::next_request(const Bot& bot) {
  constexpr size_t kRequestBytes = 400;
  ++activity_.requests;
  const PaymentRequest request{kBotRequests + (random_() >> 12), bot.address, random_.chance(0.5),
                               kRequestBytes};
  return request.text(dialer_.destination().server_name, 0);
}

void Bots::trickle(double now_s) {
  next_trickle_s_ = now_s + 0.1;
  for (Bot& bot : bots_) {
    if (!bot.http->is_open() || now_s < bot.next_byte_s) continue;
    if (bot.unsent.empty()) bot.unsent = next_request(bot);
    bot.http->write(bot.unsent.substr(0, 1));
    bot.unsent.erase(0, 1);
    bot.next_byte_s = now_s + random_.uniform(1, 5);
  }
}

}  // namespace seawall::lab::traffic
