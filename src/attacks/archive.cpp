#include "attacks/archive.hpp"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "base/json.hpp"
#include "http/api.hpp"

namespace seawall::attacks {
namespace {

constexpr int kFormat = 1;
constexpr Duration kWritePeriod = 5s;

std::string key_of(std::uint64_t id) {
  return fmt::format("{}{:012}", kStorePrefix, id);
}

int events_in(const Report& report) {
  return report.ended ? 2 : 1;
}

}  // namespace

Archive::Archive(store::Store& store, store::Term term, const std::vector<store::Entry>& stored,
                 Moment moment)
    : store_(store), term_(term) {
  for (const auto& [key, value] : stored) {
    std::uint64_t id = 0;
    if (!absl::SimpleAtoi(key.substr(kStorePrefix.size()), &id)) continue;
    next_id_ = std::max(next_id_, id + 1);
    try {
      const Json saved = parse_json(value, "it");
      if (saved.at("format") != kFormat) throw Error("its format is {}", saved.at("format").dump());
      const Report report = saved.at("attack");
      entries_[id] = {report, saved.at("announced"), events_in(report)};
      if (!report.ended) trackers_.at(static_cast<size_t>(report.kind)).resume(report, moment);
    } catch (const std::exception& error) {
      spdlog::error("cannot read the report of attack {}, which stays in the store: {}", id, error.what());
    }
  }
}

void Archive::observe(const Sample& sample, const std::vector<SteeringStep>& steps, Duration quiet,
                      Moment moment) {
  for (Tracker& tracker : trackers_) {
    auto report = tracker.observe(sample, steps, quiet, next_id_, moment);
    if (!report) continue;
    const bool is_event = report->id == next_id_ || report->ended;
    if (is_event) {
      spdlog::info("attack {} has {}: {}", report->id, report->ended ? "ended" : "begun",
                   title_of(report->kind, report->vectors));
    }
    next_id_ = std::max(next_id_, report->id + 1);
    Entry& entry = entries_[report->id];
    entry.write_by = is_event ? moment.now : entry.write_by.value_or(moment.now + kWritePeriod);
    entry.report = std::move(*report);
  }
  write(moment.now);
}

void Archive::write(Instant now) {
  // A write would wait in the store, and be out of date by the time that it was taken.
  if (is_writing_ || !store_.takes_writes()) return;
  store::Write write;
  while (entries_.size() > kReportsKept) {
    const auto oldest =
        std::ranges::find_if(entries_, [](const auto& some) { return some.second.report.ended; });
    write.erases.push_back(key_of(oldest->first));
    entries_.erase(oldest);
  }
  std::map<std::uint64_t, int> events;
  for (auto& [id, entry] : entries_) {
    if (!entry.write_by || *entry.write_by > now) continue;
    entry.write_by.reset();
    events[id] = events_in(entry.report);
    write.puts.push_back(
        {key_of(id),
         http::to_text({{"format", kFormat}, {"attack", entry.report}, {"announced", entry.announced}})});
  }
  if (write.puts.empty() && write.erases.empty()) return;
  is_writing_ = true;
  store_.write(term_, std::move(write), lifetime_.guard([this, events](bool committed) {
    if (!committed) return;  // and the term is over
    is_writing_ = false;
    for (const auto& [id, count] : events) entries_.at(id).stored = count;
  }));
}

std::vector<Report> Archive::reports(size_t most) const {
  std::vector<Report> reports;
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && reports.size() < most; ++entry)
    reports.push_back(entry->second.report);
  return reports;
}

bool Archive::is_open(Kind kind) const {
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.second.report.kind == kind && !entry.second.report.ended;
  });
}

std::optional<Archive::Notice> Archive::next_notice() const {
  for (const auto& [id, entry] : entries_) {
    if (entry.announced < entry.stored) return Notice{entry.announced > 0, entry.report};
  }
  return std::nullopt;
}

void Archive::mark_announced(const Notice& notice) {
  if (const auto entry = entries_.find(notice.report.id); entry != entries_.end()) {
    entry->second.announced = notice.is_end ? 2 : 1;
    entry->second.write_by = Instant();
  }
}

}  // namespace seawall::attacks
