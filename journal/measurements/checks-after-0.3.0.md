# Checks of the fixes after 0.3.0

## Question

Do 20,000 fresh seeds of all ranges pass, and which reproduction scripts still show their bug on a release build?
Both were sized for 32 cores, and would occupy the 8 of the development machine for over two hours. One machine with 32 cores answers it.
