#include "lab/traffic/rule_churn.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"

namespace seawall::lab::traffic {
namespace {

constexpr double kWritesPerSecond = 20;
/// Of all machines together. They are one user, whom a controller allows only so many connections.
constexpr double kMostWritesPerSecond = 120;
constexpr double kLeastChangesInWrite = 6;
/// There are enough writers to keep the rate while an acknowledgement takes this long.
constexpr double kSlowAcknowledgementS = 2;
/// Writes that could not be sent in their time are made up for only this far back.
constexpr Duration kLongestBacklog = 1s;
constexpr size_t kLeastLiveRules = 1000;

double most_writes_per_s(int machines) {
  return std::min(kWritesPerSecond, kMostWritesPerSecond / machines);
}

}  // namespace

RuleChurn::RuleChurn(const scenario::Rules& rules, std::vector<Prefix> space, Random random,
                     std::function<PostChanges()> connect, Markers& markers, history::Recorder& recorder,
                     int machines)
    : rules_(rules),
      space_(std::move(space)),
      connect_(std::move(connect)),
      markers_(markers),
      recorder_(recorder),
      writes_per_s_(std::min(most_writes_per_s(machines), rules.changes_per_s / kLeastChangesInWrite)),
      writer_count_(std::ceil(kSlowAcknowledgementS * most_writes_per_s(machines))),
      random_(random) {
  writers_.emplace_back([this] { submit(connect_(), first_batch()); });
}

RuleChurn::~RuleChurn() {
  stop();
}

bool RuleChurn::is_ready() const {
  const std::scoped_lock lock(mutex_);
  if (!refusal_.empty()) throw Error("{}", refusal_);
  return acknowledged_changes_ > 0;
}

void RuleChurn::start(Instant zero) {
  if (writes_per_s_ <= 0) return;
  next_write_ = zero;
  while (writers_.size() <= writer_count_) {
    writers_.emplace_back([this] {
      const PostChanges post = connect_();
      while (std::optional<Batch> batch = next_batch()) submit(post, std::move(*batch));
    });
  }
}

void RuleChurn::stop() {
  const std::scoped_lock lock(mutex_);
  stopped_ = true;
  stopping_.notify_all();
}

bool RuleChurn::pause(Duration length) {
  std::unique_lock lock(mutex_);
  return !stopping_.wait_for(lock, length, [this] { return stopped_; });
}

RuleChurn::Batch RuleChurn::first_batch() {
  const std::scoped_lock lock(turn_);
  Batch batch;
  markers_.mark_first(batch.write);
  append_markers(batch);
  for (; std::cmp_less(live_.size(), rules_.initial); ++batch.write.changes) append_new_rule(batch.body);
  batch.write.submitted = Clock::now();
  return batch;
}

std::optional<RuleChurn::Batch> RuleChurn::next_batch() {
  const std::scoped_lock lock(turn_);
  Batch batch;
  changes_owed_ += rules_.changes_per_s / writes_per_s_;
  for (; changes_owed_ > kLeastChangesInWrite; --changes_owed_, ++batch.write.changes)
    append_change(batch.body);
  if (!pause(next_write_ - Clock::now())) return std::nullopt;
  batch.write.submitted = Clock::now();
  next_write_ =
      std::max(next_write_ + from_seconds(1 / writes_per_s_), batch.write.submitted - kLongestBacklog);
  markers_.mark(batch.write);
  append_markers(batch);
  changes_owed_ -= batch.write.markers.size();
  return batch;
}

void RuleChurn::append_markers(Batch& batch) {
  for (const history::MarkerChange& change : batch.write.markers) {
    const char* verb = change.edit == history::Edit::remove ? "remove" : change.drops ? "drop" : "allow";
    batch.body += fmt::format("{} {}\n", verb, change.marker.to_string());
    ++batch.write.changes;
  }
}

void RuleChurn::append_line(std::string& body, std::string_view verb, const LiveRule& rule) {
  const auto out = std::back_inserter(body);
  fmt::format_to(out, "{} {}.{}.{}.{}/{}", verb, rule.address >> 24, rule.address >> 16 & 255,
                 rule.address >> 8 & 255, rule.address & 255, rule.length);
  if (rule.udp_port != 0) fmt::format_to(out, " proto udp sport {}", rule.udp_port);
  body += '\n';
}

void RuleChurn::append_change(std::string& body) {
  const bool replaces = !live_.empty() && random_.below(3) == 0;
  if (!replaces && live_.size() < std::max<size_t>(rules_.initial, kLeastLiveRules))
    return append_new_rule(body);
  LiveRule& rule = live_[random_.below(live_.size())];
  rule.drops = !rule.drops;
  append_line(body, !replaces ? "remove" : rule.drops ? "drop" : "allow", rule);
  if (replaces) return;
  rule = live_.back();
  live_.pop_back();
}

// As in real blocklists, most rules name one address, some a range, and a few have conditions.
void RuleChurn::append_new_rule(std::string& body) {
  const auto size_of = [](const Prefix& prefix) { return std::uint64_t{1} << (32 - prefix.length()); };
  std::uint64_t total = 0;
  for (const Prefix& prefix : space_) total += size_of(prefix);
  std::uint64_t offset = random_.below(total);
  auto prefix = space_.begin();
  for (; offset >= size_of(*prefix); ++prefix) offset -= size_of(*prefix);

  LiveRule& rule = live_.emplace_back();
  if (random_.chance(0.1)) rule.length = 24 + random_.below(8);
  if (random_.chance(0.02)) rule.udp_port = 1 + random_.below(1023);
  rule.address = (prefix->address().v4() + offset) & (~0U << (32 - rule.length));
  append_line(body, "drop", rule);
}

void RuleChurn::submit(const PostChanges& post, Batch batch) {
  history::RuleWrite& write = batch.write;
  http::Query query{{"list", std::string(kChurnedList)},
                    {"id", fmt::format("{:016x}", secret_number())},
                    {"wait", "true"},
                    {"timeout_s", "5"}};
  // Blocking a live connection is the point of these, though the controllers guard against it.
  if (std::ranges::any_of(write.markers,
                          [&](const auto& change) { return markers_.is_connection(change.marker); })) {
    query["force"] = "true";
  }
  do {
    const http::Response response = post(query, batch.body);
    if (response.status == 200) {
      const http::Json answer = http::Json::parse(response.body);
      write.version = answer.at("version");
      write.acknowledged = answer.at("acknowledged");
    } else if (response.status >= 400 && response.status < 500 && response.status != 429) {
      const std::scoped_lock lock(mutex_);
      if (!refusal_.empty()) break;
      refusal_ =
          fmt::format("the controllers refused the lab's rules with {}: {}", response.status, response.body);
      recorder_.add(history::LabFailure{Clock::now(), refusal_});
      break;
    }
  } while (!write.acknowledged && pause(200ms));

  write.at = Clock::now();
  recorder_.add(write);
  if (!write.acknowledged) return;
  markers_.on_acknowledged(write);
  acknowledged_changes_ += write.changes;
}

}  // namespace seawall::lab::traffic
