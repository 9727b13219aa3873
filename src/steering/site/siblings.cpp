#include "steering/site/siblings.hpp"

#include <google/protobuf/util/message_differencer.h>

namespace seawall::steering {

wire::Siblings SiblingBoard::post(const config::Site& site, config::NodeId machine, wire::Standing standing,
                                  Instant now) {
  posted_[machine] = {std::move(standing), now};
  return answer_for(site, machine, now);
}

wire::Siblings SiblingBoard::answer_for(const config::Site& site, config::NodeId machine, Instant now) const {
  wire::Siblings answer;
  for (const config::Machine& sibling : site.machines) {
    const auto found = posted_.find(sibling.id);
    if (sibling.id == machine || found == posted_.end() || now - found->second.at > kSiblingMemory) continue;
    const wire::Standing& theirs = found->second.standing;
    if (theirs.in_service()) answer.set_in_service(answer.in_service() + 1);
    if (is_newer(theirs.orders(), answer.newest_orders())) *answer.mutable_newest_orders() = theirs.orders();
  }
  return answer;
}

void Siblings::on_answer(config::NodeId gateway, wire::Siblings answer, Instant now) {
  answers_[gateway] = {std::move(answer), now};
}

std::vector<const wire::Siblings*> Siblings::fresh_answers(Instant now) const {
  std::vector<const wire::Siblings*> fresh;
  for (const auto& [gateway, heard] : answers_) {
    if (now - heard.second <= kSiblingMemory) fresh.push_back(&heard.first);
  }
  return fresh;
}

const wire::Orders* Siblings::agreed_orders(size_t gateways, Instant now) const {
  const auto answers = fresh_answers(now);
  for (const wire::Siblings* answer : answers) {
    const wire::Orders& orders = answer->newest_orders();
    const size_t votes = std::ranges::count_if(answers, [&](const wire::Siblings* other) {
      return google::protobuf::util::MessageDifferencer::Equals(other->newest_orders(), orders);
    });
    if (2 * votes > gateways) return &orders;
  }
  return nullptr;
}

// The highest count gives the strictest limits.
size_t Siblings::machines_in_service(size_t all, Instant now) const {
  const auto answers = fresh_answers(now);
  if (answers.empty()) return all;
  return std::min(all, size_t{1} + std::ranges::max(answers, {}, &wire::Siblings::in_service)->in_service());
}

}  // namespace seawall::steering
