"""Merchants that pay all the time, while a test does something to their mesh."""
import itertools
import threading
import time

numbers = itertools.count()


class Payers:
    """Use it in a `with`. Each client pays under one new key after another, and `answers` has them by key.

    Their starts are spread over `seconds_each`, so that some payment is always in flight.
    """

    def __init__(self, clients, seconds_each=0.0):
        self.path, self.answers, self.is_over = f"/pay?delay={seconds_each}", {}, threading.Event()
        self.threads = [threading.Thread(target=self.keep_paying, args=(client, seconds_each * n / len(clients)), daemon=True)
                        for n, client in enumerate(clients)]

    def keep_paying(self, client, first_wait):
        time.sleep(first_wait)
        while not self.is_over.wait(0.1):
            key = f"payer-{next(numbers)}"
            self.answers[key] = client.ask(self.path, key, timeout=60)
        client.close()

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *error):
        self.is_over.set()
        for thread in self.threads:
            thread.join()

    def are_all_replayed(self, mesh):
        """Whether each payment that succeeded ran once, and its retry gets the same answer."""
        paid = {key: answer.body for key, answer in self.answers.items() if answer.status == 200}
        return [answer.body for answer in mesh.pay(paid, self.path)] == list(paid.values()) and {mesh.runs(key) for key in paid} == {1}
