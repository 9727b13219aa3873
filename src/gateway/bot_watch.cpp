#include "gateway/bot_watch.hpp"

#include <spdlog/spdlog.h>

#include <fstream>

#include "gateway/suspects.pb.h"

namespace seawall::gateway {
namespace {

constexpr std::uint32_t kWireVersion = 1;
constexpr std::string_view kFileHeader = "seawall regulars 1";
/// Requests also wait while a restarted gateway sits out its old permits, and that is not for lack of room.
constexpr double kNearlyUsedUp = 0.75;

}  // namespace

BotWatch::BotWatch(node::Node& node, admission::Admission& admission, Handlers handlers)
    : node_(node),
      admission_(admission),
      handlers_(std::move(handlers)),
      file_(node.directories().state / "regulars"),
      disk_(node.loop(), 1),
      measuring_(node.loop(), 1s, [this](Instant now) { measure_demand(now); }),
      inquiring_(node.loop(), 50ms, [this](Instant) { inquire(); }),
      saving_(node.loop(), 10s, [this](Instant) { save_regulars(); }),
      forgetting_(node.loop(), 60s, [this](Instant now) { sources_.forget_old(now); }) {
  load_regulars();
  node.mesh().on_receive(mesh::Topic::suspects, std::bind_front(&BotWatch::on_message, this));
}

void BotWatch::inquire() {
  between::Suspects message;
  for (const IpAddress& address : sources_.take_inquiries())
    message.add_asked(std::string(as_text(address.bytes())));
  if (message.asked().empty()) return;
  message.set_version(kWireVersion);
  const std::string bytes = message.SerializeAsString();
  for (const mesh::Peer& peer : node_.mesh().peers(config::Role::gateway)) {
    if (peer.reachable) node_.mesh().send_message(peer.id, mesh::Topic::suspects, as_bytes(bytes));
  }
}

void BotWatch::on_message(const mesh::Peer& from, ByteView payload) {
  const auto message = mesh::decode<between::Suspects>(payload);
  if (from.role != config::Role::gateway || !message || message->version() != kWireVersion) return;
  const Instant now = Clock::now();
  const auto is_address = [](const std::string& bytes) { return bytes.size() == 4 || bytes.size() == 16; };
  for (const std::string& bytes : message->vouched_for()) {
    if (is_address(bytes)) sources_.on_vouched_for(now, IpAddress::from_bytes(as_bytes(bytes)));
  }
  between::Suspects reply;
  reply.set_version(kWireVersion);
  for (const std::string& bytes : message->asked()) {
    if (is_address(bytes) && sources_.can_vouch_for(now, IpAddress::from_bytes(as_bytes(bytes))))
      reply.add_vouched_for(bytes);
  }
  if (!reply.vouched_for().empty())
    node_.mesh().send_message(from.id, mesh::Topic::suspects, as_bytes(reply.SerializeAsString()));
}

void BotWatch::measure_demand(Instant now) {
  const double permits = admission_.share_rps() * to_seconds(now - std::exchange(counted_since_, now));
  nearly_used_up_ = std::exchange(questions_, 0) > kNearlyUsedUp * permits && permits > 0;
}

proxy::Treatment BotWatch::on_question(Instant now, const proxy::wire::Question& question) {
  ++questions_;
  if (nearly_used_up_ && admission_.under_pressure()) sources_.on_pressure(now);
  const IpAddress source = IpAddress::from_bytes(as_bytes(question.client_address()));
  if (handlers_.is_protected(source)) return proxy::Treatment::normal;
  const auto manner = static_cast<proxy::Manner>(question.manner());
  const proxy::Treatment treatment = sources_.on_request(
      now, source, manner, {.certified = question.certified(), .mesh_is_busy = admission_.mesh_is_busy()});
  if (treatment != proxy::Treatment::slow_down) return treatment;
  if (only_counts()) return proxy::Treatment::spare_only;
  admission_.count_refusal();
  return treatment;
}

void BotWatch::on_offence(Instant now, const proxy::wire::Offence& offence) {
  const IpAddress source = IpAddress::from_bytes(as_bytes(offence.client_address()));
  if (handlers_.is_protected(source)) return;
  const auto ending = static_cast<proxy::Ending>(offence.ending());
  const auto lifetime = sources_.on_offence(now, source, ending);
  if (!lifetime) return;
  ++bans_;
  const bool is_told = now >= next_ban_told_;  // one a second
  if (is_told) next_ban_told_ = now + 1s;
  spdlog::log(is_told ? spdlog::level::info : spdlog::level::debug,
              "banning {} for {:.0f} s: {} ({} bans so far)", source.to_string(), to_seconds(*lifetime),
              to_string(ending), bans_);
  if (!only_counts()) handlers_.on_ban(source, *lifetime);
}

bool BotWatch::is_banned(const IpAddress& source) const {
  return sources_.is_banned(Clock::now(), source) && !only_counts() && !handlers_.is_protected(source);
}

// The file is only a head start, so one that is missing or unreadable is no error.
void BotWatch::load_regulars() {
  std::ifstream file(file_);
  std::string line;
  if (!std::getline(file, line) || line != kFileHeader) return;
  while (std::getline(file, line)) {
    if (const auto address = IpAddress::parse(line)) sources_.add_busy_regular(Clock::now(), *address);
  }
  saved_ = sources_.busy_regulars();
}

void BotWatch::save_regulars() {
  if (saved_ == sources_.busy_regulars()) return;
  saved_ = sources_.busy_regulars();
  disk_.run(
      [file = file_, regulars = saved_] {
        std::string text = std::string(kFileHeader) + '\n';
        for (const IpAddress& address : regulars) text += address.to_string() + '\n';
        write_file(file, text);
        return true;
      },
      [](const Outcome<bool>& outcome) {
        if (!outcome.value) spdlog::warn("{}", outcome.error);
      });
}

}  // namespace seawall::gateway
