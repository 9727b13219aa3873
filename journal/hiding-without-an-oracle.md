# Hiding addresses without answering guesses

## The problem

Applications name themselves in redirects, headers and error pages. The obvious cure is to search answers for the
origin's addresses and mask them. But most applications also echo what they are sent ("no such customer: X"). An
outsider sends a thousand addresses in one request and sees which comes back masked.

## Options

| Option | Fault |
| --- | --- |
| Mask the secret addresses | The oracle above |
| The same, unless the request held the address | The oracle turns round: fetch a page that leaks, with guesses in the request, and a right guess unmasks it. Any encoding that the application undoes restores the first oracle |
| Mask a pseudo-random set of decoys too | A million decoys would corrupt one numeric identifier in 4,000 |
| Mask every address, secret or not | No oracle, since the output does not depend on the secret. It cannot cover bare numbers, which are mostly identifiers |

We use the last for every form that is unmistakably an address, which is how real servers leak. For bare numbers and
dashed quads we use the second, whose weakness needs an application that really leaks in such a form.

Bodies of 2xx answers are left alone. A payments API returns customers' addresses as data, so masking all would corrupt
answers, and masking only ours would be the oracle again, through any stored field.

The design had every error page that names an address replaced. A 402 in JSON tells the merchant why a card was declined,
so JSON is masked in place instead.

## What went wrong

The search skipped over escapes such as `%20` and `\u0020`, so that their digits would not join the number after them.
The fuzzer, which plants the secret in arbitrary text and requires it gone, broke that within two minutes: `\u` followed
by the address skipped its first digits. Escapes now only mark where a word may begin, and nothing is skipped.
