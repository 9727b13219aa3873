#include "ledger/resolve/surveys.hpp"

namespace seawall::ledger {

constexpr Duration kPatience = 3s;
constexpr size_t kMaxRedirects = 100'000;

void Surveys::ask(Survey survey, const std::set<NodeId>& voters, Instant now, OnResult on_result) {
  survey.set_id(++asked_);
  pending_[asked_] = {
      survey, now + kPatience, {.unheard = {voters.begin(), voters.end()}}, std::move(on_result)};
  for (const NodeId voter : voters) station_.send({voter, mesh::kVoterLane}, wrap(Kind::survey, survey));
}

void Surveys::receive(NodeId from, std::string_view body) {
  const auto reply = parse<SurveyReply>(body);
  const auto pending = reply ? pending_.find(reply->id()) : pending_.end();
  if (pending == pending_.end()) return;
  Result& result = pending->second.result;
  std::erase(result.unheard, from);
  std::optional<Key> last;
  for (std::string_view items = reply->attempts(); const auto item = take_item(items);) {
    last = item->attempt.key;
    std::string& note = result.notes[*last];
    if (note.empty()) note = item->blob;
  }
  Survey survey = pending->second.survey;
  while (result.notes.size() > survey.limit()) result.notes.erase(std::prev(result.notes.end()));
  // A voter of 0.5.0 may give a short page although it has more.
  const bool lacks_keys =
      last && (result.notes.size() < survey.limit() || *last < result.notes.rbegin()->first);
  if (lacks_keys) survey.set_after(std::string(as_text(*last)));

  for (const std::string& bytes : reply->redirects()) {
    if (const auto key = parse_key(bytes)) result.redirects.insert(*key);
  }
  if (!lacks_keys && (reply->more_from() == 0 || result.redirects.size() >= kMaxRedirects)) return;
  result.unheard.push_back(from);
  survey.set_redirects_from(reply->more_from());
  station_.send({from, mesh::kVoterLane}, wrap(Kind::survey, survey));
}

void Surveys::tick(Instant now) {
  for (auto next = pending_.begin(); next != pending_.end();) {
    const auto here = next++;
    const auto is_reachable = [this](NodeId voter) { return station_.reachable(voter); };
    if (now < here->second.deadline && std::ranges::any_of(here->second.result.unheard, is_reachable))
      continue;
    Pending done = std::move(pending_.extract(here).mapped());
    done.on_result(std::move(done.result));
  }
}

}  // namespace seawall::ledger
