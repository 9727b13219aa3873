#include "steering/planner/trial.hpp"

#include "steering/planner/prices.hpp"

namespace seawall::steering {

Trial::Trial(std::span<const Worlds> worlds, const Situation& situation)
    : situation_(situation), layout_(*situation.layout), levers_(situation.start) {
  for (const Worlds& some : worlds) appraisals_.emplace_back(some, situation);
  price_levers();
  set_limits();
}

/// One site in twenty may go dark under attack. Half must keep a transit, and two at least, so that every
/// network has a route even after another failure.
void Trial::set_limits() {
  Levers most = levers_;
  for (size_t link = 0; link < most.size(); ++link) {
    if (!situation_.fixed[link]) most[link] = Lever::announce;
  }
  int live_sites = 0;
  for (size_t site = 0; site < layout_.sites.size(); ++site) {
    live_sites += !layout_.is_dark(site, most);
    dark_sites_ += layout_.is_dark(site, levers_);
  }
  const int may_darken = situation_.goal == Goal::relieve ? live_sites / 20 : 0;
  max_dark_sites_ = static_cast<int>(layout_.sites.size()) - live_sites + may_darken;
  const auto could_have_transit = static_cast<int>(layout_.sites_with_transit(most));
  min_transit_sites_ = std::min(could_have_transit, std::max(2, could_have_transit / 2));
  transit_sites_ = static_cast<int>(layout_.sites_with_transit(levers_));
}

/// A link costs more to change the more it has flapped, and stops short of being damped.
void Trial::price_levers() {
  constexpr double kMostPenalty = FlapPenalty::kSuppressAbove - 10;
  const double base = cost_of_change(situation_.goal) * situation_.reluctance;
  for (size_t link = 0; link < levers_.size(); ++link) {
    const double penalty = situation_.history.penalties[link].at(situation_.now);
    std::array<float, kLeverCount>& prices = prices_.emplace_back();
    for (size_t lever = 0; lever < prices.size(); ++lever) {
      if (levers_[link] == static_cast<Lever>(lever)) continue;
      const double added = FlapPenalty::of_change(levers_[link], static_cast<Lever>(lever));
      const bool barred = situation_.fixed[link] || (added > 0 && penalty + added > kMostPenalty);
      prices[lever] = barred ? -1 : static_cast<float>(base * (1 + std::min(penalty, kMostPenalty) / 1000));
    }
  }
}

double Trial::pull(std::span<const Pull> pulls, double limit) {
  double price = -breach_cost();
  for (const auto& [link, lever] : pulls) {
    price += prices_[link][static_cast<size_t>(lever)] - prices_[link][static_cast<size_t>(levers_[link])];
    old_levers_.emplace_back(link, levers_[link]);
    set_lever(link, lever);
  }
  price += breach_cost();

  work_ = 0;
  double sum = 0;
  double asked = 0;
  for (Appraisal& appraisal : appraisals_) {
    sum += appraisal.pull(pulls);
    work_ += appraisal.work();
    ++asked;
    const double rise = price + sum / asked;
    if (rise > limit && price + sum / static_cast<double>(appraisals_.size()) > limit) break;
  }
  return price + sum / asked;
}

void Trial::keep() {
  for (Appraisal& appraisal : appraisals_) appraisal.keep();
  old_levers_.clear();
}

void Trial::undo() {
  for (Appraisal& appraisal : appraisals_) appraisal.undo();
  for (const auto& [link, lever] : old_levers_) set_lever(link, lever);
  old_levers_.clear();
}

void Trial::set_lever(LinkIndex link, Lever lever) {
  const SiteIndex site = layout_.links[link].site;
  dark_sites_ -= layout_.is_dark(site, levers_);
  transit_sites_ -= layout_.has_transit(site, levers_);
  levers_[link] = lever;
  dark_sites_ += layout_.is_dark(site, levers_);
  transit_sites_ += layout_.has_transit(site, levers_);
}

double Trial::breach_cost() const {
  return std::max(0, dark_sites_ - max_dark_sites_) + std::max(0, min_transit_sites_ - transit_sites_);
}

double Trial::harm_at(SiteIndex site) const {
  double sum = 0;
  for (const Appraisal& appraisal : appraisals_) sum += appraisal.harm_at(site);
  return sum / static_cast<double>(appraisals_.size());
}

double Trial::trouble() const {
  double sum = breach_cost();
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
