#include "lab/traffic/bots.hpp"

#include "lab/traffic/draws.hpp"

namespace seawall::lab::traffic {

using scenario::BotBehaviour;

Bots::Bots(const scenario::Attack& attack, const scenario::Clients& clients, double connections_per_s,
           std::vector<SourceHost> hosts, size_t max_connections, Random random, Dialer& dialer,
           history::Recorder& recorder)
    : attack_(attack),
      clients_(clients),
      client_gap_s_(static_cast<double>(clients.connections) / std::max(clients.rps, 1.0)),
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
  if (now_s >= attack_.end_s) {
    resting_.clear();
    return bots_.clear();
  }
  const double intensity = attack_.intensity(now_s);
  sending_ = intensity > 0;
  owed_ += intensity * connections_per_s_ * (now_s - std::exchange(now_s_, now_s));
  for (; owed_ >= 1; --owed_) open(now_s);
  const bool paced =
      attack_.bot_behaviour == BotBehaviour::slow || attack_.bot_behaviour == BotBehaviour::sleeper;
  if (paced && now_s >= next_wake_s_) wake();
}

void Bots::open(double now_s) {
  const size_t index = random_.below(hosts_.size());
  if (const auto resting = resting_.extract(index)) return ask(*resting.mapped());
  if (bots_.size() >= max_connections_) close(bots_.begin());
  SourceHost host = hosts_[index];
  const auto bot = bots_.insert(
      bots_.end(),
      Bot{.host = index, .persona = Persona::of_bot(attack_, clients_, host, random_), .next_s = now_s});
  if (!host.address.is_v4())
    host.address =
        packet::ip_address_of(internet::anywhere_in_twin(internet::ipv4_of(host.address), random_));
  HttpConnection::Handlers handlers{.on_open = [this, bot] { on_open(bot); },
                                    .on_response = [this, bot](const Response&) { on_response(bot); },
                                    .on_end = [this, bot](history::Ending) { close(bot); }};
  // Half of the idle ones stop after TCP's handshake, and half after that of TLS.
  const bool shallow = attack_.bot_behaviour == BotBehaviour::idle && random_.chance(0.5);
  bot->http = std::make_unique<HttpConnection>(
      dialer_, host, std::move(handlers),
      shallow ? HttpConnection::Depth::tcp_only : HttpConnection::Depth::full, bot->persona.hello);
  activity_.at = Clock::now();
  if (activity_.connections++ == 0) activity_.first = activity_.at;
}

void Bots::close(std::list<Bot>::iterator bot) {
  if (const auto resting = resting_.find(bot->host); resting != resting_.end() && resting->second == bot)
    resting_.erase(resting);
  bots_.erase(bot);
}

void Bots::on_open(std::list<Bot>::iterator bot) {
  switch (attack_.bot_behaviour) {
    case BotBehaviour::idle:
    case BotBehaviour::slow:
      break;
    case BotBehaviour::handshakes:
      bots_.erase(bot);
      break;
    case BotBehaviour::requests:
    case BotBehaviour::one_shot:
    case BotBehaviour::sleeper:
    case BotBehaviour::hoard:
    case BotBehaviour::paced:
      ask(*bot);
      break;
  }
}

void Bots::on_response(std::list<Bot>::iterator bot) {
  const BotBehaviour behaviour = attack_.bot_behaviour;
  const bool floods =
      behaviour == BotBehaviour::requests || (behaviour == BotBehaviour::sleeper && !is_asleep());
  bot->awaits_answer = false;
  if (floods && sending_) {
    ask(*bot);
  } else if (floods || behaviour == BotBehaviour::one_shot ||
             (behaviour == BotBehaviour::paced && !resting_.emplace(bot->host, bot).second)) {
    bots_.erase(bot);
  } else if (behaviour == BotBehaviour::sleeper) {
    bot->next_s = now_s_ + std::max(1.0, random_.exponential(client_gap_s_));
  }
}

PaymentRequest Bots::next_request(const Bot& bot) {
  constexpr size_t kRequestBytes = 400;
  ++activity_.requests;
  const std::uint64_t id = kBotRequests + (random_() >> 12);
  if (clients_.accounts == 0) return {id, bot.persona, random_.chance(0.5) || is_asleep(), kRequestBytes};
  return {id, bot.persona, random_.chance(clients_.keyed_share),
          static_cast<size_t>(draw(clients_.request_bytes, random_))};
}

void Bots::ask(Bot& bot) {
  bot.awaits_answer = true;
  bot.http->write(next_request(bot), history::Sender::bot);
}

void Bots::wake() {
  next_wake_s_ = now_s_ + 0.1;
  const Destination& destination = dialer_.destination();
  for (Bot& bot : bots_) {
    if (!bot.http->is_open()) continue;
    if (attack_.bot_behaviour == BotBehaviour::sleeper) {
      if (sending_ && !bot.awaits_answer && (now_s_ >= bot.next_s || !is_asleep())) ask(bot);
    } else if (now_s_ >= bot.next_s) {
      if (bot.unsent.empty())
        bot.unsent =
            next_request(bot).text(destination.server_name, history::Sender::bot, destination.witness);
      bot.http->write(bot.unsent.substr(0, 1));
      bot.unsent.erase(0, 1);
      bot.next_s = now_s_ + random_.uniform(1, 5);
    }
  }
}

bool Bots::is_asleep() const {
  constexpr double kSleepSeconds = 35;
  return attack_.bot_behaviour == BotBehaviour::sleeper && now_s_ < attack_.start_s + kSleepSeconds;
}

}  // namespace seawall::lab::traffic
