#include "gateway/supervisor/orphaned_handlers.hpp"

#include <fmt/format.h>

#include <fstream>

namespace seawall::gateway {

using admission::Counts;

OrphanedHandlers::OrphanedHandlers(Loop& loop, Counts& counts, const Path& runtime,
                                   std::vector<Service> services)
    : counts_(counts),
      services_(std::move(services)),
      orphans_(loop,
               [this](const Endpoint& server) {
                 return std::ranges::any_of(services_, [&](const Service& service) {
                   return service.servers.contains(server) &&
                          places_.contains(counts_.number_of(service.name));
                 });
               },
               {runtime / "handlers"}),
      file_(loop, runtime / "in-flight") {
  std::ifstream lines(file_.path());
  int in_flight = 0;
  for (std::string name; lines >> name >> in_flight;) {
    for (const Service& service : services_) {
      if (service.name == name || std::ranges::count(service.former_names, name) > 0)
        places_[counts_.number_of(service.name)].most += in_flight;
    }
  }
  if (places_.empty()) return;
  // A hand-over's clients are waiting, so it looks at once, and again when any last shard has gone.
  orphans_.hold(nullptr);
  orphans_.look(Clock::now());
  orphans_.hold(nullptr);
  count([](auto&&...) { return false; });
}

void OrphanedHandlers::on_shard_exit(admission::ShardIndex shard) {
  for (const Service& service : services_) {
    const size_t number = counts_.number_of(service.name);
    const int left = counts_.left_in_flight_by(shard, number);
    if (left <= 0) continue;
    places_[number].unlisted += left;
    hold(number, places_[number].held + left);
    orphans_.hold(nullptr);
  }
}

void OrphanedHandlers::review(const IsPassedOver& is_passed_over) {
  if (!places_.empty()) count(is_passed_over);
  record();
}

void OrphanedHandlers::count(const IsPassedOver& is_passed_over) {
  std::map<size_t, int> orphans;
  std::map<size_t, int> in_use;
  for (const Service& service : services_) {
    const size_t number = counts_.number_of(service.name);
    if (!places_.contains(number)) continue;
    for (const Endpoint& server : service.servers) {
      const int there = static_cast<int>(orphans_.count_at(server));
      orphans[number] += there;
      if (there > 0 && !is_passed_over(service.name, server)) in_use[number] += there;
    }
  }
  for (auto& [number, places] : places_) {
    if (!orphans_.has_yet_to_look())
      places.most = std::min(places.most + std::exchange(places.unlisted, 0), orphans[number]);
    hold(number, places.unlisted + std::min(places.most, in_use[number]));
  }
  std::erase_if(places_, [](const auto& entry) { return entry.second.most + entry.second.unlisted == 0; });
}

void OrphanedHandlers::hold(size_t service, int places) {
  counts_.add(admission::kSupervisorsShard, Counts::in_flight_for(service),
              places - std::exchange(places_.at(service).held, places));
}

// A connection becomes an orphan only after a silence of more than two ticks, so this is never too late.
void OrphanedHandlers::record() {
  std::string lines;
  for (const Service& service : services_) {
    const size_t number = counts_.number_of(service.name);
    int in_flight = counts_[Counts::in_flight_for(number)];
    if (const auto found = places_.find(number); found != places_.end())
      in_flight += found->second.unlisted + found->second.most - found->second.held;
    if (in_flight > 0) lines += fmt::format("{} {}\n", service.name, in_flight);
  }
  if (!recorded_ && lines.empty() && !std::filesystem::exists(file_.path())) recorded_ = lines;
  if (std::exchange(recorded_, lines) != lines) file_.save(lines);
}

}  // namespace seawall::gateway
