#include "steering/planner/trial.hpp"

#include "steering/planner/prices.hpp"

namespace seawall::steering {

Trial::Trial(std::span<const Worlds> worlds, const Situation& situation)
    : situation_(situation), layout_(*situation.layout), actions_(situation.start), limits_(situation) {
  for (const Worlds& some : worlds) appraisals_.emplace_back(some, situation);
  price_actions();
}

/// A link costs more to change the more it has flapped, and stops short of being damped. Only when no transit
/// has a route is one that may be damped better than none.
void Trial::price_actions() {
  const double base = cost_of_change(situation_.goal, trouble()) * situation_.change_penalty;
  announce::Families unreachable = 0;
  for (const announce::Families family : announce::kFamilies)
    unreachable |= situation_.sites_with_transit(family, actions_) == 0 ? family : 0;
  for (size_t link = 0; link < actions_.size(); ++link) {
    const FlapPenalty& penalty = situation_.history.penalties[link];
    const double points = std::min(penalty.at(situation_.now).cisco, FlapPenalty::kSuppressAbove.cisco);
    const bool is_needed =
        unreachable != 0 && situation_.carries(link, unreachable) && layout_.links[link].transit;
    std::array<float, kActionCount>& prices = prices_.emplace_back();
    for (size_t action = 0; action < prices.size(); ++action) {
      if (actions_[link] == static_cast<ExportAction>(action)) continue;
      const bool is_allowed =
          !situation_.fixed[link] &&
          (is_needed || penalty.affords(actions_[link], static_cast<ExportAction>(action), situation_.now));
      prices[action] = is_allowed ? static_cast<float>(base * (1 + points / 500)) : -1;
    }
  }
}

double Trial::apply(std::span<const LinkAction> changes, double limit) {
  const Breach before = breach();
  double price = 0;
  for (const auto& [link, action] : changes) {
    price += prices_[link][static_cast<size_t>(action)] - prices_[link][static_cast<size_t>(actions_[link])];
    old_actions_.emplace_back(link, actions_[link]);
    limits_.set(actions_, link, action);
  }
  work_ = 0;
  if (breach().is_worse_in_any(before)) return INFINITY;
  const bool mends = breach() < before;

  double sum = 0;
  double asked = 0;
  for (Appraisal& appraisal : appraisals_) {
    sum += appraisal.apply(changes);
    work_ += appraisal.work();
    if (appraisal.takes_a_route()) return INFINITY;
    ++asked;
    const double rise = price + sum / asked;
    if (!mends && rise > limit && price + sum / static_cast<double>(appraisals_.size()) > limit) break;
  }
  return price + sum / asked;
}

void Trial::keep() {
  for (Appraisal& appraisal : appraisals_) appraisal.keep();
  old_actions_.clear();
}

void Trial::undo() {
  for (Appraisal& appraisal : appraisals_) appraisal.undo();
  for (const auto& [link, action] : old_actions_) limits_.set(actions_, link, action);
  old_actions_.clear();
}

double Trial::harm_at(SiteIndex site) const {
  double sum = 0;
  for (const Appraisal& appraisal : appraisals_) sum += appraisal.harm_at(site);
  return sum / static_cast<double>(appraisals_.size());
}

double Trial::trouble() const {
  double sum = 0;
  for (const Appraisal& appraisal : appraisals_)
    sum += kNoRouteCost * appraisal.unrouted_share() / static_cast<double>(appraisals_.size());
  for (size_t site = 0; site < layout_.sites.size(); ++site) sum += harm_at(site);
  return sum;
}

Forecast Trial::forecast() const {
  Forecast forecast{0, std::vector<double>(layout_.sites.size())};
  for (const Appraisal& appraisal : appraisals_)
    appraisal.add_forecast(forecast, 1 / static_cast<double>(appraisals_.size()));
  return forecast;
}

}  // namespace seawall::steering
